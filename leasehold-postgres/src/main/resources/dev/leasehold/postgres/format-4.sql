-- Format 4 adds history, feeds and timers. Their tables stay empty until one of those is first used. Only
-- then does the format rise, so until then commits pass them by, and a subscriber gets no row.

-- As enter_3 found it in this transaction.
CREATE OR REPLACE FUNCTION leasehold.has_format_4() RETURNS boolean LANGUAGE sql STABLE
RETURN current_setting('leasehold.has_format_4', true) IS NOT DISTINCT FROM 'yes';

-- Raises the format, and gives each table the row by which it is known whole.
CREATE OR REPLACE FUNCTION leasehold.begin_format_4() RETURNS void LANGUAGE plpgsql
AS $$
BEGIN
  -- Whoever adds a setting takes this first, and may then come here.
  PERFORM pg_advisory_xact_lock(1818583411, 6);
  UPDATE leasehold.store SET format = 4 WHERE only_row AND format < 4;
  IF FOUND THEN
    INSERT INTO leasehold.history_tables (name, id, horizon_millis) VALUES ('\xff', 0, leasehold.now_millis());
    INSERT INTO leasehold.records (version, era, filed_millis, time_millis, table_id, place, procedure_version,
                                   kind, argument_status, key, procedure, undo)
      VALUES (0, 0, 0, 0, 0, 0, 0, 0, 0, '', '', '');
    INSERT INTO leasehold.feed_entries (filed_millis, feed_id, part, place, key, body) VALUES (0, 0, 0, '', '', '');
    INSERT INTO leasehold.feed_round (round, previous) VALUES (leasehold.now_millis() * 1000, 0);
    INSERT INTO leasehold.timer_queue (due_millis, key_position, token, writer, failures, key, name, command, body)
      VALUES (-1, 0, 0, '0', 0, '', '', '', '');
    INSERT INTO leasehold.timer_floors (failing) VALUES (false), (true);
  END IF;
  PERFORM set_config('leasehold.has_format_4', 'yes', true);
END $$;

-- Names a table that lacks that row. The floors of timers only save time, and so may be lost.
CREATE OR REPLACE FUNCTION leasehold.emptied_table() RETURNS text LANGUAGE plpgsql
AS $$
BEGIN
  RETURN CASE
    WHEN NOT EXISTS (SELECT FROM leasehold.history_tables WHERE name = '\xff') THEN 'history_tables'
    WHEN NOT EXISTS (SELECT FROM leasehold.records WHERE key = '' AND table_id = 0) THEN 'records'
    WHEN NOT EXISTS (SELECT FROM leasehold.feed_entries WHERE key = '') THEN 'feed_entries'
    WHEN (SELECT round FROM leasehold.feed_round ORDER BY round DESC LIMIT 1) IS NULL THEN 'feed_round'
    WHEN NOT EXISTS (SELECT FROM leasehold.timer_queue WHERE key = '') THEN 'timer_queue' END;
END $$;

CREATE OR REPLACE PROCEDURE leasehold.expect_timers(
  ticket bigint[], known_lineage uuid, declared text, INOUT answer boolean) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  PERFORM leasehold.begin_format_4() WHERE NOT leasehold.has_format_4();
  answer := true;
  COMMIT;
END $$;
