-- What takes records, their arguments, or entries of feeds away.
-- All three hold the advisory lock 5, since each locks rows in an order of its own.
-- Filing and reading wait for none of them.

-- Removes the arguments of all transactions that a key has had a part in.
-- The index of partners can be read only by a bitmap scan.
CREATE OR REPLACE FUNCTION leasehold.erase_mentions(erased bytea) RETURNS void LANGUAGE plpgsql
SET enable_bitmapscan = on
AS $$
BEGIN
  UPDATE leasehold.records SET argument = NULL, argument_status = 1
    WHERE argument IS NOT NULL AND partners @> ARRAY[erased];
END $$;

-- Removes all records, entries and timers of these keys, of any era, and their arguments in other keys' records.
CREATE OR REPLACE FUNCTION leasehold.erase_attached(keys bytea[]) RETURNS void LANGUAGE plpgsql
AS $$
DECLARE
  erased bytea;
BEGIN
  PERFORM pg_advisory_xact_lock(1818583411, 5);
  FOREACH erased IN ARRAY keys LOOP
    DELETE FROM leasehold.records WHERE key = leasehold.record_key(leasehold.name_of(erased))
      AND table_id = (SELECT id FROM leasehold.history_tables WHERE name = leasehold.table_of(erased));
    DELETE FROM leasehold.feed_entries WHERE key = erased;
    DELETE FROM leasehold.timer_queue WHERE key = erased;
    PERFORM leasehold.erase_mentions(erased);
  END LOOP;
END $$;

-- Removes the arguments of the transactions that each key had a part in, up to that life of it. It
-- answers for how many of the keys none is left. The caller asks for the rest again.
CREATE OR REPLACE PROCEDURE leasehold.erase_arguments(
  ticket bigint[], known_lineage uuid, declared text, max_rows integer, max_bytes bigint,
  keys bytea[], lives bigint[], INOUT answer integer) LANGUAGE plpgsql
AS $$
DECLARE
  places tid[];
  bytes bigint;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  answer := cardinality(keys);
  IF leasehold.has_format_4() THEN
    PERFORM pg_advisory_xact_lock(1818583411, 5);
    -- The index of partners can be read in no other way.
    SET LOCAL enable_bitmapscan = on;
    FOR i IN 1 .. cardinality(keys) LOOP
      SELECT coalesce(array_agg(ctid), '{}'), coalesce(sum(size), 0) INTO places, bytes FROM (
        SELECT *, sum(size) OVER (ROWS UNBOUNDED PRECEDING) - size AS bytes_before FROM (
          SELECT ctid, octet_length(argument) AS size FROM leasehold.records
          WHERE argument IS NOT NULL AND partners @> ARRAY[keys[i]]
            AND partner_numbers[cardinality(partners) + array_position(partners, keys[i])] <= lives[i]
          LIMIT max_rows) mentions) sized
        WHERE bytes_before < max_bytes;
      UPDATE leasehold.records SET argument = NULL, argument_status = 1 WHERE ctid = ANY (places);
      max_rows := max_rows - cardinality(places);
      max_bytes := max_bytes - bytes;
      IF max_rows <= 0 OR max_bytes <= 0 THEN
        answer := i - 1;
        EXIT;
      END IF;
    END LOOP;
  END IF;
  COMMIT;
END $$;

-- Drops some of the records and entries whose time has passed or whose era has ended, of the tables and feeds
-- in a range of ids. It answers 1 if there are more, plus 2 if there are higher ids.
-- As in purge_3, the horizon rises only to what has been dropped, the search goes on where it ended,
-- and time moves in steps. A commit that was slow can file a record behind that place, which only a search
-- from_start finds. No read shows it meanwhile.
CREATE OR REPLACE PROCEDURE leasehold.purge_history_range(
  ticket bigint[], known_lineage uuid, declared text, max_rows integer, max_bytes bigint,
  caller_now_millis bigint, from_start boolean, first_id integer, last_id integer,
  INOUT answer integer) LANGUAGE plpgsql
AS $$
DECLARE
  more boolean := false;
  t record;
  oldest_era bigint;
  step bigint;
  due bigint;
  gone record;
  bound bigint;
  counted int8multirange;
BEGIN
  CALL leasehold.close_round(bound);
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  answer := 0;
  IF leasehold.has_format_4() THEN
    answer := 2 * EXISTS (SELECT FROM leasehold.history_tables WHERE name < '\xff' AND id > last_id)::integer;
  END IF;
  IF leasehold.has_format_4() AND pg_try_advisory_xact_lock(1818583411, 5)
    AND pg_try_advisory_xact_lock(1818583411, 6)
  THEN
    counted := leasehold.count_time(caller_now_millis, bound);
    -- In a fixed order, one table with very much to drop would keep the others' records past their time.
    FOR t IN SELECT * FROM leasehold.history_tables WHERE name < '\xff' AND id BETWEEN first_id AND last_id
      ORDER BY random()
    LOOP
      step := greatest(1, least(10000, t.keep_millis / 8));
      due := leasehold.due_millis(counted, t.keep_millis) / step * step;
      IF leasehold.is_feed(t.name) THEN
        SELECT * INTO max_rows, max_bytes
          FROM leasehold.purge_feed(t.name, due, bound, from_start, max_rows, max_bytes) AS left_over(count, bytes);
        more := more OR max_rows <= 0 OR max_bytes <= 0;
        EXIT WHEN max_rows <= 0 OR max_bytes <= 0;
        CONTINUE;
      ELSIF from_start THEN
        t.purged_era := 0;
        t.purged_millis := 0;
      END IF;
      SELECT era, filed_millis INTO oldest_era, t.purged_millis FROM leasehold.records
        WHERE table_id + 0 = t.id AND (era, filed_millis) >= (t.purged_era, t.purged_millis)
        ORDER BY era, filed_millis LIMIT 1;
      CONTINUE WHEN NOT FOUND;
      due := CASE WHEN oldest_era < t.era THEN 9223372036854775807 ELSE due END;
      SELECT array_agg(ctid) AS places, sum(size) AS bytes, max(filed_millis) AS newest INTO gone FROM (
        SELECT *, sum(size) OVER (ROWS UNBOUNDED PRECEDING) - size AS bytes_before FROM (
          SELECT ctid, filed_millis, leasehold.record_size(undo, argument, partners) AS size
          FROM leasehold.records
          WHERE table_id + 0 = t.id AND era = oldest_era AND filed_millis BETWEEN t.purged_millis AND due
          ORDER BY filed_millis LIMIT max_rows) oldest) sized
        WHERE bytes_before < max_bytes;
      CONTINUE WHEN gone.places IS NULL;
      DELETE FROM leasehold.records WHERE ctid = ANY (gone.places);
      UPDATE leasehold.history_tables SET
        purged_era = oldest_era,
        purged_millis = gone.newest,
        horizon_millis = greatest(horizon_millis, CASE WHEN oldest_era = era THEN gone.newest END)
        WHERE name = t.name;
      max_rows := max_rows - cardinality(gone.places);
      max_bytes := max_bytes - gone.bytes;
      more := more OR oldest_era < t.era OR max_rows <= 0 OR max_bytes <= 0;
      EXIT WHEN max_rows <= 0 OR max_bytes <= 0;
    END LOOP;
  END IF;
  answer := answer + more::integer;
  COMMIT;
END $$;
