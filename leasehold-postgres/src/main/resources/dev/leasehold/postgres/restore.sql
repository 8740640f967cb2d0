-- What a restored database needs before it is served.

-- The word that restore_is_meant left in the coordinator's note, or null: doubt=LINEAGE@LAST_CALL_MILLIS.
CREATE OR REPLACE FUNCTION leasehold.doubt() RETURNS text LANGUAGE sql
AS $$ SELECT word FROM unnest(leasehold.coordinator_note()) word WHERE starts_with(word, 'doubt=') $$;

-- The lost writes had versions, which receivers of feeds and operators remember. So every key goes on from
-- the time of the restore in microseconds, which no key can have reached: each commit waits for the one before.
-- That time is the horizon, or follows the cluster's last call if that seemed later.
CREATE OR REPLACE FUNCTION leasehold.restored_micros() RETURNS bigint LANGUAGE plpgsql
AS $$
BEGIN
  -- The anchor's time is a second or so before its last call.
  RETURN (SELECT greatest(horizon_millis, split_part(leasehold.doubt(), '@', 2)::bigint + 60000) * 1000
          FROM leasehold.store WHERE only_row);
END $$;

-- This takes one step, and returns whether all rows are done. The row by which the table is known whole
-- comes last. Its ledger holds the lineage, and the last key that has been raised in it.
CREATE OR REPLACE FUNCTION leasehold.raise_versions() RETURNS boolean LANGUAGE plpgsql
AS $$
DECLARE
  restore bytea;
  lowest bigint;
  progress bytea;
  done bytea;
  last bytea;
BEGIN
  SELECT uuid_send(lineage), leasehold.restored_micros() INTO restore, lowest FROM leasehold.store WHERE only_row;
  SELECT ledger INTO progress FROM leasehold.rows WHERE key = '\xffff' FOR NO KEY UPDATE;
  done := CASE WHEN substring(progress FOR 16) = restore THEN substring(progress FROM 17) ELSE '' END;
  -- No process serves a database that lacks either row.
  IF restore IS NULL OR progress IS NULL OR done = '\xffff' THEN
    RETURN true;
  END IF;
  last := coalesce((SELECT key FROM leasehold.rows WHERE key > done ORDER BY key OFFSET 2000 LIMIT 1), '\xffff');
  UPDATE leasehold.rows SET version = lowest WHERE key > done AND key <= last AND version < lowest;
  UPDATE leasehold.rows SET ledger = restore || last WHERE key = '\xffff';
  UPDATE leasehold.store SET purged_version = lowest WHERE only_row AND purged_version < lowest;
  RETURN last = '\xffff';
END $$;

-- For an operator, after a restore and before any member or gateway starts. Requests made until now
-- may have lost their receipts, so the horizon passes them: a retry is answered "unknown", and does
-- not run. That horizon also shows the cluster that the restore was meant.
CREATE OR REPLACE PROCEDURE leasehold.after_restore() LANGUAGE plpgsql
AS $$
BEGIN
  PERFORM set_config('leasehold.entered', 'yes', true);
  UPDATE leasehold.store SET
    lineage = gen_random_uuid(),
    halted = false,
    horizon_millis = greatest(horizon_millis, leasehold.now_millis());
  -- The note of the coordinator is as old as the backup.
  PERFORM leasehold.set_coordinator_note(leasehold.coordinator_note() || 'restored'::text);
  PERFORM leasehold.open_round();
  UPDATE leasehold.feed_round SET round = greatest(round, leasehold.restored_micros());
  LOOP
    EXIT WHEN leasehold.raise_versions();
  END LOOP;
END $$;

-- For a restore that seems to have been declared before the cluster's last call. It may be a copy from then,
-- or one of the two clocks may be wrong. This answers true if it has been declared again since that same last
-- call was noted here, which needs no clock.
CREATE OR REPLACE PROCEDURE leasehold.restore_is_meant(
  ticket bigint[], known_lineage uuid, declared text, last_call_millis bigint, caller_now_millis bigint,
  INOUT answer boolean) LANGUAGE plpgsql
AS $$
DECLARE
  doubt text;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  PERFORM pg_advisory_xact_lock(1818583411, 16);
  SELECT format('doubt=%s@%s', lineage, last_call_millis) INTO doubt FROM leasehold.store WHERE only_row;
  answer := (leasehold.doubt() LIKE '%@' || last_call_millis AND leasehold.doubt() <> doubt) IS TRUE;
  IF answer THEN
    -- It may be this database's clock that is behind.
    UPDATE leasehold.store SET horizon_millis = greatest(horizon_millis, least(caller_now_millis, last_call_millis + 60000));
  ELSE
    PERFORM leasehold.set_coordinator_note(array_remove(leasehold.coordinator_note(), leasehold.doubt()) || doubt);
    -- A copy may have no standby to wait for.
    SET LOCAL synchronous_commit = local;
  END IF;
  COMMIT;
END $$;

-- A backup brings its own after_restore, and that of an earlier release raises no version. So a process calls
-- this until it answers true, before it serves. is_restored says that the anchor knows another lineage.
CREATE OR REPLACE PROCEDURE leasehold.finish_restore(
  ticket bigint[], known_lineage uuid, declared text, is_restored boolean, INOUT answer boolean) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  answer := true;
  IF is_restored OR 'restored' = ANY (leasehold.coordinator_note()) THEN
    answer := leasehold.raise_versions();
  END IF;
  COMMIT;
END $$;
