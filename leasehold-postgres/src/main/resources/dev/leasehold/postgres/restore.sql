-- What a restored database needs before it is served.

-- The lost writes had versions, which receivers of feeds and operators remember. So every key goes on from
-- the time of the restore in microseconds, which no key can have reached: each commit waits for the one before.
-- That time is the horizon, and a process takes no restore whose horizon is before the cluster's last call.
--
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
  SELECT uuid_send(lineage), horizon_millis * 1000 INTO restore, lowest FROM leasehold.store WHERE only_row;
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
  LOOP
    EXIT WHEN leasehold.raise_versions();
  END LOOP;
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
