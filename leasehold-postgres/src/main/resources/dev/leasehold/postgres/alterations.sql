-- Changes that need a table to themselves. Every call queues behind a request for that lock,
-- so none is made that would have to wait long. The procedures work before and after each change.

-- An owner would not notice a change that was made by hand, and would go on from what it has. A retry
-- would run again without its receipt.
CREATE OR REPLACE FUNCTION leasehold.refuse_change() RETURNS trigger LANGUAGE plpgsql
AS $$
BEGIN
  RAISE object_not_in_prerequisite_state USING MESSAGE =
    'Members cache these rows, and would not notice this change. Make it through a member.';
END $$;

CREATE OR REPLACE FUNCTION leasehold.guard_table(target regclass) RETURNS void LANGUAGE plpgsql
AS $$
BEGIN
  EXECUTE format($trigger$
    CREATE OR REPLACE TRIGGER only_by_members BEFORE UPDATE OR DELETE OR TRUNCATE ON %s
    FOR EACH STATEMENT WHEN (current_setting('leasehold.entered', true) IS DISTINCT FROM 'yes')
    EXECUTE FUNCTION leasehold.refuse_change() $trigger$, target);
END $$;

-- Takes a table until the transaction ends, or fails with lock_not_available.
CREATE OR REPLACE FUNCTION leasehold.lock_table(target regclass) RETURNS void LANGUAGE plpgsql
SET lock_timeout = '2s'
AS $$
DECLARE
  holders text[];
BEGIN
  -- A call ends within a moment. Whatever holds the table for longer, such as a report, may for hours.
  FOR look IN 1 .. 6 LOOP
    holders := ARRAY(
      SELECT virtualtransaction FROM pg_locks
      WHERE relation = target
        -- The build of an index would wait for this transaction, and this for it.
        AND (mode <> 'ShareUpdateExclusiveLock'
          OR EXISTS (SELECT FROM pg_index WHERE indrelid = target AND NOT indisvalid))
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND pid IS DISTINCT FROM pg_backend_pid()
        AND (holders IS NULL OR virtualtransaction = ANY (holders)));
    EXIT WHEN holders = '{}';
    IF look = 6 THEN
      RAISE lock_not_available USING MESSAGE = format('A long transaction is using %s.', target);
    END IF;
    PERFORM pg_sleep(0.1);
  END LOOP;
  -- No call queues behind this wait, which is for a vacuum. Most autovacuums give way after a second.
  EXECUTE format('LOCK %s IN SHARE UPDATE EXCLUSIVE MODE', target);
  SET LOCAL lock_timeout = '250ms';
  EXECUTE format('LOCK %s IN ACCESS EXCLUSIVE MODE', target);
END $$;

-- Makes commits write the column era, if it can be written: format 1 lacks it, and 0.4.0 generated it.
CREATE OR REPLACE FUNCTION leasehold.write_eras() RETURNS void LANGUAGE plpgsql
AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_attribute
             WHERE attrelid = 'leasehold.rows'::regclass AND attname = 'era' AND attgenerated = '') THEN
    EXECUTE replace(pg_get_functiondef('leasehold.commit_4'::regproc),
      '-- The function write_eras sets the era here.', 'era = w.version >> 7,');
  END IF;
END $$;
PERFORM leasehold.write_eras();

-- Whether a table is that of rows, and is from before 0.12.0, which added the columns for the owner.
CREATE OR REPLACE FUNCTION leasehold.lacks_owners(target regclass) RETURNS boolean LANGUAGE sql
AS $$ SELECT target = 'leasehold.rows'::regclass
  AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = 'owner_epoch') $$;

-- Makes claims write those columns.
CREATE OR REPLACE FUNCTION leasehold.write_owners() RETURNS void LANGUAGE plpgsql
AS $$
BEGIN
  EXECUTE replace(pg_get_functiondef('leasehold.load_4'::regproc),
    '-- The function write_owners sets the owner here.', 'owner = c.owner, owner_epoch = c.epoch,');
END $$;

IF leasehold.lacks_owners('leasehold.rows') THEN
  -- These stand in for the columns until the table has been free for a moment.
  CREATE OR REPLACE FUNCTION leasehold.owner(r leasehold.rows) RETURNS bigint LANGUAGE sql IMMUTABLE
  AS $$ SELECT NULL::bigint $$;
  CREATE OR REPLACE FUNCTION leasehold.owner_epoch(r leasehold.rows) RETURNS bigint LANGUAGE sql IMMUTABLE
  AS $$ SELECT NULL::bigint $$;
ELSE
  PERFORM leasehold.write_owners();
END IF;

-- The columns whose values ANALYZE still copies to pg_stats, where an erasure would not reach them.
CREATE OR REPLACE FUNCTION leasehold.sampled_columns(target regclass) RETURNS name[] LANGUAGE sql
AS $$ SELECT ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = target
                   AND attname IN ('value', 'ledger', 'receipt') AND attstattarget IS DISTINCT FROM 0) $$;

-- Only a change of a column's type drops the samples that it has. To the same type, that reads and
-- rewrites nothing. But no view may use the column meanwhile, so ours is emptied for that moment.
CREATE OR REPLACE FUNCTION leasehold.stop_sampling(target regclass, sampled name) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '250ms'
AS $$
DECLARE
  entries text;
BEGIN
  BEGIN
    IF sampled = 'value' AND to_regclass('leasehold.entries') IS NOT NULL THEN
      entries := pg_get_viewdef('leasehold.entries');
      PERFORM leasehold.replace_entries($empty$
        SELECT '' AS table_name, '' AS key, 0::bigint AS version, NULL::jsonb AS value, ''::bytea AS bytes $empty$);
    END IF;
    EXECUTE format('ALTER TABLE %s ALTER %I TYPE bytea', target, sampled);
    IF entries IS NOT NULL THEN
      PERFORM leasehold.replace_entries(entries);
    END IF;
  EXCEPTION WHEN feature_not_supported OR insufficient_privilege OR invalid_table_definition THEN
    RAISE WARNING 'pg_stats keeps its old samples of %.%: %. Drop what uses that column, and run: '
      'ALTER TABLE % ALTER % SET STATISTICS -1. The next start then drops them.',
      target, sampled, SQLERRM, target, sampled;
  END;
  EXECUTE format('ALTER TABLE %s ALTER %I SET STATISTICS 0', target, sampled);
END $$;

-- The tables that have a change due. A user who does not own one leaves it to a user who does.
CREATE OR REPLACE FUNCTION leasehold.unaltered_tables() RETURNS regclass[] LANGUAGE sql
AS $$ SELECT ARRAY(
  SELECT c.oid::regclass FROM unnest('{rows,receipts,store,calls,last_server,
      history_tables,records,feed_entries,feed_round,timer_queue,timer_floors}'::name[])
    WITH ORDINALITY AS t(name, n)
  JOIN pg_class c ON c.relname = t.name AND c.relnamespace = 'leasehold'::regnamespace
  WHERE pg_has_role(c.relowner, 'USAGE') AND (
    NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'only_by_members')
    OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'era' AND attgenerated <> '')
    OR leasehold.lacks_owners(c.oid)
    OR leasehold.sampled_columns(c.oid) <> '{}')
  ORDER BY n) $$;

-- Alters one table, or last the view, so that it holds none while it waits for another. It returns false if
-- it must be asked again. Two processes may both find a change due, so the second to make it does no harm.
CREATE OR REPLACE FUNCTION leasehold.alter_rows() RETURNS boolean LANGUAGE plpgsql
AS $$
DECLARE
  due constant regclass[] := leasehold.unaltered_tables();
  target constant regclass := due[1];
BEGIN
  IF target IS NULL THEN
    PERFORM leasehold.define_entries() WHERE leasehold.has_old_entries();
    RETURN true;
  ELSIF NOT pg_try_advisory_xact_lock(1818583411, 4) THEN
    RETURN false;
  END IF;
  PERFORM leasehold.lock_table(target);
  PERFORM leasehold.guard_table(target);
  IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = 'era' AND attgenerated <> '') THEN
    ALTER TABLE leasehold.rows ALTER era DROP EXPRESSION;
    ALTER TABLE leasehold.rows ALTER era SET DEFAULT 0;
    PERFORM leasehold.write_eras();
  END IF;
  IF leasehold.lacks_owners(target) THEN
    -- With no default, this reads and rewrites nothing.
    ALTER TABLE leasehold.rows ADD COLUMN owner bigint, ADD COLUMN owner_epoch bigint;
    DROP FUNCTION IF EXISTS leasehold.owner, leasehold.owner_epoch;
    PERFORM leasehold.write_owners();
  END IF;
  PERFORM leasehold.stop_sampling(target, sampled) FROM unnest(leasehold.sampled_columns(target)) sampled;
  RETURN cardinality(due) = 1 AND NOT leasehold.has_old_entries();
-- A user's statement_timeout may be shorter than the wait for the table.
EXCEPTION WHEN lock_not_available OR query_canceled THEN
  RETURN false;
END $$;

-- Under an older snapshot, that function would not see a change that another process has just made.
CREATE OR REPLACE PROCEDURE leasehold.alter_next(INOUT answer boolean) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  answer := leasehold.alter_rows();
  COMMIT;
END $$;

IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'leasehold.rows'::regclass AND attname = 'era') THEN
  -- Stands in for the column in a table of format 1.
  CREATE OR REPLACE FUNCTION leasehold.era(r leasehold.rows) RETURNS bigint LANGUAGE sql IMMUTABLE
  AS $$ SELECT r.version >> 7 $$;

  -- For an operator: adds that column. It rewrites the table of rows, and every call waits meanwhile.
  CREATE OR REPLACE PROCEDURE leasehold.finish_upgrade() LANGUAGE plpgsql SET lock_timeout = '1s'
  AS $$
  BEGIN
    PERFORM pg_advisory_xact_lock(1818583411, 1);
    -- The build of an index gives way to this, and no call queues behind it.
    SET LOCAL lock_timeout = '2s';
    LOCK leasehold.rows IN SHARE UPDATE EXCLUSIVE MODE;
    -- A build lets the table go before its last commit, and a rewrite would then fail on the index's entry.
    WHILE EXISTS (SELECT FROM pg_index i JOIN pg_locks l ON l.transactionid = i.xmax
                  WHERE i.indrelid = 'leasehold.rows'::regclass AND NOT i.indisvalid) LOOP
      PERFORM pg_sleep(0.01);
    END LOOP;
    SET LOCAL lock_timeout = '1s';
    PERFORM leasehold.lock_table('leasehold.rows');
    DROP FUNCTION leasehold.era;
    DROP PROCEDURE leasehold.finish_upgrade;
    DROP TABLE leasehold.lanes;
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
