-- Drops some of the receipts and empty rows whose retention has passed. It answers the time up to
-- which none are left, which the caller next gives as from_millis, or -1 if there are more.
--
-- The stored horizon rises only to what has been dropped, so a clock that was ahead for a while does
-- not leave it in the future.
--
-- While a snapshot stays open, all that is dropped or replaced must still be stepped over. So the
-- search starts at from_millis, and time moves in steps, since every call reads the horizon's row.
CREATE OR REPLACE PROCEDURE leasehold.purge_3(
  ticket bigint[], known_lineage uuid, declared text, caller_now_millis bigint,
  retention_millis bigint, from_millis bigint, max_rows integer, INOUT answer bigint)
LANGUAGE plpgsql
AS $$
DECLARE
  step bigint := greatest(1, least(10000, retention_millis / 8));
  due bigint := (least(caller_now_millis, leasehold.now_millis()) - retention_millis) / step * step;
  gone record;
  has_more boolean := false;
  has_old_rows boolean;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  answer := from_millis;
  IF pg_try_advisory_xact_lock(1818583411, 3) THEN
    answer := due;
    WITH dropped AS (
      DELETE FROM leasehold.receipts WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM leasehold.receipts
        WHERE issued_millis > from_millis AND issued_millis <= due
        ORDER BY issued_millis LIMIT max_rows FOR UPDATE SKIP LOCKED))
      RETURNING issued_millis)
    SELECT count(*) AS count, max(issued_millis) AS newest INTO gone FROM dropped;
    has_more := gone.count = max_rows;
    UPDATE leasehold.store SET horizon_millis = gone.newest
      WHERE only_row AND horizon_millis < gone.newest;
    -- Asked under enter's settings, without which the planner would scan the whole table.
    has_old_rows := EXISTS (SELECT FROM leasehold.rows
      WHERE empty_since_millis > from_millis AND empty_since_millis <= due);
  END IF;
  -- A commit may be waiting for a dropped receipt, and a claim for that commit.
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  IF has_old_rows THEN
    PERFORM leasehold.enter_3(ticket, known_lineage, declared);
    IF pg_try_advisory_xact_lock(1818583411, 3) THEN
      PERFORM pg_advisory_xact_lock(1818583411, 2);
      WITH dropped AS (
        DELETE FROM leasehold.rows WHERE key = ANY (ARRAY(
          SELECT key FROM leasehold.rows
          WHERE empty_since_millis > from_millis AND empty_since_millis <= due
          LIMIT max_rows FOR UPDATE SKIP LOCKED))
        RETURNING epoch, version, newest_request_millis)
      SELECT count(*) AS count, max(epoch) AS epoch, max(version) AS version,
             max(newest_request_millis) AS newest INTO gone FROM dropped;
      UPDATE leasehold.store SET
        purged_epoch = greatest(purged_epoch, gone.epoch),
        purged_version = greatest(purged_version, gone.version),
        horizon_millis = greatest(horizon_millis, gone.newest)
      WHERE only_row AND gone.count > 0;
      has_more := has_more OR gone.count = max_rows;
    ELSE
      answer := from_millis;
    END IF;
  END IF;
  answer := CASE WHEN has_more THEN -1 ELSE answer END;
  COMMIT;
END $$;
