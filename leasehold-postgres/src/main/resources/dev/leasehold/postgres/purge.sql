-- The procedure purge, which stands apart because it replaces that of release 0.1.0. That one
-- takes the same calls and has the same effect, so a user who may not replace it goes on with it.
DO $purge$
BEGIN
COMMIT;
SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
PERFORM pg_advisory_xact_lock(1818583411, 1);
IF EXISTS (SELECT FROM pg_proc
           WHERE pronamespace = 'leasehold'::regnamespace AND proname = 'purge'
             AND (obj_description(oid, 'pg_proc') IS NOT NULL
               OR NOT pg_has_role(proowner, 'USAGE')
               OR NOT has_schema_privilege(pronamespace, 'CREATE'))) THEN
  COMMIT;
  RETURN;
END IF;

-- Moves the horizon, drops some of the receipts and empty rows behind it, and answers whether
-- more are left. The horizon never goes back, so it follows the slower of two clocks.
CREATE OR REPLACE PROCEDURE leasehold.purge(
  ticket bigint[], known_lineage uuid, member_now_millis bigint, retention_millis bigint,
  max_rows integer, INOUT answer boolean) LANGUAGE plpgsql
AS $$
DECLARE
  horizon bigint;
  dropped bigint;
  has_old_rows boolean;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter(ticket, known_lineage);
  answer := false;
  IF pg_try_advisory_xact_lock(1818583411, 3) THEN
    UPDATE leasehold.store SET horizon_millis = greatest(
        horizon_millis, least(member_now_millis, leasehold.now_millis()) - retention_millis)
      WHERE only_row RETURNING horizon_millis INTO horizon;
    DELETE FROM leasehold.receipts WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM leasehold.receipts WHERE issued_millis <= horizon
      ORDER BY issued_millis LIMIT max_rows));
    GET DIAGNOSTICS dropped = ROW_COUNT;
    answer := dropped = max_rows;
    -- Asked under enter's settings, without which the planner would scan the whole table.
    has_old_rows := EXISTS (SELECT FROM leasehold.rows WHERE empty_since_millis <= horizon);
  END IF;
  -- A commit may be waiting for a dropped receipt, and a claim for that commit.
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  IF has_old_rows THEN
    PERFORM leasehold.enter(ticket, known_lineage);
    IF pg_try_advisory_xact_lock(1818583411, 3) THEN
      PERFORM pg_advisory_xact_lock(1818583411, 2);
      WITH gone AS (
        DELETE FROM leasehold.rows WHERE key = ANY (ARRAY(
          SELECT key FROM leasehold.rows WHERE empty_since_millis <= horizon
          LIMIT max_rows FOR UPDATE SKIP LOCKED))
        RETURNING epoch, version)
      UPDATE leasehold.store SET
        purged_epoch = greatest(purged_epoch, (SELECT max(epoch) FROM gone)),
        purged_version = greatest(purged_version, (SELECT max(version) FROM gone))
      WHERE only_row RETURNING (SELECT count(*) FROM gone) INTO dropped;
      answer := answer OR dropped = max_rows;
    END IF;
  END IF;
  COMMIT;
END $$;

COMMENT ON PROCEDURE leasehold.purge IS 'Revision 2';

COMMIT;
END $purge$
