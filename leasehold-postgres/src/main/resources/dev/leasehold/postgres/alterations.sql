-- Changes that need the table of rows to themselves. Every call queues behind a request for that lock,
-- so none is made that would have to wait long. The procedures work before and after each change.

-- An owner would not notice a change that was made by hand, and would go on from what it has.
CREATE OR REPLACE FUNCTION leasehold.refuse_change() RETURNS trigger LANGUAGE plpgsql
AS $$
BEGIN
  RAISE object_not_in_prerequisite_state USING MESSAGE =
    'Members cache these rows, and would not notice this change. Make it through a member.';
END $$;

-- Takes the table of rows until the transaction ends, or fails with lock_not_available.
CREATE OR REPLACE FUNCTION leasehold.lock_rows() RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s'
AS $$
DECLARE
  holders text[];
BEGIN
  -- A call ends within a moment. Whatever holds the table for longer, such as a report, may for hours.
  FOR look IN 1 .. 6 LOOP
    holders := ARRAY(
      SELECT virtualtransaction FROM pg_locks
      WHERE relation = 'leasehold.rows'::regclass AND mode <> 'ShareUpdateExclusiveLock'
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND pid IS DISTINCT FROM pg_backend_pid()
        AND (holders IS NULL OR virtualtransaction = ANY (holders)));
    EXIT WHEN holders = '{}';
    IF look = 6 THEN
      RAISE lock_not_available USING MESSAGE = 'A long transaction is using leasehold.rows.';
    END IF;
    PERFORM pg_sleep(0.1);
  END LOOP;
  -- No call queues behind this wait, which is for a vacuum. Most autovacuums give way after a second.
  LOCK leasehold.rows IN SHARE UPDATE EXCLUSIVE MODE;
  SET LOCAL lock_timeout = '250ms';
  LOCK leasehold.rows IN ACCESS EXCLUSIVE MODE;
END $$;

-- Makes commits write the column era, if it can be written: format 1 lacks it, and 0.4.0 generated it.
CREATE OR REPLACE FUNCTION leasehold.write_eras() RETURNS void LANGUAGE plpgsql
AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_attribute
             WHERE attrelid = 'leasehold.rows'::regclass AND attname = 'era' AND attgenerated = '') THEN
    EXECUTE replace(pg_get_functiondef('leasehold.commit_2'::regproc),
      '-- The function write_eras sets the era here.', 'era = w.version >> 7,');
  END IF;
END $$;
PERFORM leasehold.write_eras();

-- Makes the changes that are still due, and returns false if it must be asked again later. A user who
-- does not own the table leaves them to one who does.
CREATE OR REPLACE FUNCTION leasehold.alter_rows() RETURNS boolean LANGUAGE plpgsql
AS $$
DECLARE
  target constant regclass := 'leasehold.rows';
  -- Two processes may both find a change due, so the second to make it must do no harm.
  lacks_trigger constant boolean :=
    NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgname = 'only_by_members');
  generates_era constant boolean :=
    EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = 'era' AND attgenerated <> '');
BEGIN
  IF NOT (lacks_trigger OR generates_era)
      OR NOT (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = target) THEN
    RETURN true;
  ELSIF NOT pg_try_advisory_xact_lock(1818583411, 4) THEN
    RETURN false;
  END IF;
  PERFORM leasehold.lock_rows();
  IF lacks_trigger THEN
    CREATE OR REPLACE TRIGGER only_by_members BEFORE UPDATE OR DELETE OR TRUNCATE ON leasehold.rows
    FOR EACH STATEMENT WHEN (current_setting('leasehold.entered', true) IS DISTINCT FROM 'yes')
    EXECUTE FUNCTION leasehold.refuse_change();
  END IF;
  IF generates_era THEN
    ALTER TABLE leasehold.rows ALTER era DROP EXPRESSION IF EXISTS;
    ALTER TABLE leasehold.rows ALTER era SET DEFAULT 0;
    PERFORM leasehold.write_eras();
  END IF;
  RETURN true;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

IF (SELECT format FROM leasehold.store) = 1 THEN
  ALTER FUNCTION leasehold.is_behind VOLATILE;

  -- For an operator, once no process of format 1 will run again. It rewrites the table of rows, and
  -- every call waits meanwhile.
  CREATE OR REPLACE PROCEDURE leasehold.finish_upgrade() LANGUAGE plpgsql SET lock_timeout = '1s'
  AS $$
  BEGIN
    PERFORM pg_advisory_xact_lock(1818583411, 1);
    PERFORM leasehold.lock_rows();
    DROP FUNCTION leasehold.era, leasehold.unmarked, leasehold.enter, leasehold.is_behind;
    DROP PROCEDURE leasehold.open, leasehold.commit, leasehold.load, leasehold.purge,
      leasehold.finish_upgrade;
    DROP TABLE leasehold.lanes;
    UPDATE leasehold.store SET format = 2;
    -- An index that is built over chains of updated rows is unusable for the calls that waited, which
    -- would scan the table for each key. This undoes the chains, and keeps what older snapshots see.
    CLUSTER leasehold.rows USING rows_pkey;
    ALTER TABLE leasehold.rows
      ADD COLUMN era bigint NOT NULL DEFAULT 0,
      DROP CONSTRAINT rows_pkey,
      ADD PRIMARY KEY (key, era);
    PERFORM leasehold.write_eras();
  END $$;
END IF;
