-- The timers' part of commit_4, and their reading.

-- Answers the commits that require a timer which is not there. Their keys' rows must be locked.
CREATE OR REPLACE FUNCTION leasehold.lacking_timers(commits bigint[], keys bytea[], names bytea[], tokens bigint[])
RETURNS bigint[] LANGUAGE plpgsql
AS $$
BEGIN
  RETURN ARRAY(
    SELECT r.commit FROM (SELECT unnest(commits), unnest(keys), unnest(names), unnest(tokens))
      AS r(commit, key, name, token)
    WHERE r.token IS DISTINCT FROM (
      SELECT t.token FROM leasehold.timer_queue t WHERE t.key = r.key AND t.name = r.name));
END $$;

CREATE OR REPLACE FUNCTION leasehold.remove_timers(unfit bigint[], commits bigint[], keys bytea[], names bytea[])
RETURNS void LANGUAGE plpgsql
AS $$
BEGIN
  DELETE FROM leasehold.timer_queue WHERE ctid = ANY (ARRAY(
    SELECT (SELECT t.ctid FROM leasehold.timer_queue t WHERE t.key = r.key AND t.name = r.name)
    FROM (SELECT unnest(commits), unnest(keys), unnest(names)) AS r(commit, key, name)
    WHERE r.commit <> ALL (unfit)));
END $$;

CREATE OR REPLACE FUNCTION leasehold.put_timers(
  unfit bigint[], commits bigint[], keys bytea[], names bytea[], tokens bigint[], dues bigint[],
  positions bigint[], failure_counts bigint[], commands bytea[], bodies bytea[]) RETURNS void LANGUAGE plpgsql
AS $$
BEGIN
  INSERT INTO leasehold.timer_queue (due_millis, key_position, token, writer, failures, key, name, command, body)
    SELECT t.due, t.position, t.token, pg_current_xact_id(), t.failures, t.key, t.name, t.command, t.body
    FROM (SELECT unnest(commits), unnest(keys), unnest(names), unnest(tokens), unnest(dues), unnest(positions),
                 unnest(failure_counts), unnest(commands), unnest(bodies))
      AS t(commit, key, name, token, due, position, failures, command, body)
    WHERE t.commit <> ALL (unfit)
    ON CONFLICT (key, name) DO UPDATE SET
      due_millis = excluded.due_millis, token = excluded.token, writer = excluded.writer,
      failures = excluded.failures, command = excluded.command, body = excluded.body;
END $$;

-- Answers a time before which a queue has no timer that was put by the snapshot in now_seen.
--
-- Timers that have run stay at the head of the index until a vacuum, which a long report puts off. So the
-- search starts at the floor that was found last, or at the earliest timer that has been put since then.
CREATE OR REPLACE FUNCTION leasehold.timer_floor(queue boolean, now_seen text) RETURNS bigint LANGUAGE plpgsql
AS $$
DECLARE
  -- With more new timers than this, starting from the head is likely to be quicker.
  most constant integer := 200000;
  may_note constant boolean := pg_try_advisory_xact_lock(1818583411, 17 + queue::integer);
  next_id constant xid8 := pg_snapshot_xmax(split_part(now_seen, ' ', 2)::pg_snapshot);
  noted record;
  earlier pg_snapshot;
  lowest bigint := 0;
BEGIN
  SELECT * INTO noted FROM leasehold.timer_floors WHERE failing = queue ORDER BY turn DESC LIMIT 1;
  IF split_part(noted.seen, ' ', 1) = split_part(now_seen, ' ', 1) THEN
    earlier := split_part(noted.seen, ' ', 2);
    SELECT CASE WHEN count(*) = most THEN 0
                ELSE least(noted.floor_millis, min(due_millis) FILTER (WHERE (failures > 0) = queue)) END
      INTO lowest
      FROM (SELECT due_millis, failures FROM leasehold.timer_queue
            WHERE writer >= pg_snapshot_xmax(earlier) AND writer < next_id
            UNION ALL
            SELECT due_millis, failures FROM leasehold.timer_queue
            WHERE writer = ANY (ARRAY(SELECT pg_snapshot_xip(earlier)))
            LIMIT most) put;
  END IF;
  lowest := coalesce((SELECT due_millis FROM leasehold.timer_queue
                      WHERE (failures > 0) = queue AND due_millis >= lowest ORDER BY due_millis LIMIT 1),
                     9223372036854775807);
  -- A note that stands is still renewed now and then, so that few timers have been put since.
  IF may_note AND (lowest <> noted.floor_millis OR earlier IS NULL
      OR next_id::text::bigint - pg_snapshot_xmax(earlier)::text::bigint > 100) THEN
    UPDATE leasehold.timer_floors SET turn = turn + 1, floor_millis = lowest, seen = now_seen
      WHERE failing = queue AND turn = noted.turn;
  END IF;
  RETURN lowest;
END $$;

-- Answers one page for each query, until it holds max_bytes; the caller asks for the rest again. A page is
-- whether there are more, the count, and the timers. A query is for the timers of keys[i] or, if that is
-- null, of a queue. It starts after the timer that the four last arrays describe; a name of null is before all.
CREATE OR REPLACE PROCEDURE leasehold.read_timers(
  ticket bigint[], known_lineage uuid, declared text, max_bytes bigint, page_bytes bigint,
  limits bigint[], keys bytea[], queues boolean[], from_positions bigint[], to_positions bigint[], untils bigint[],
  after_dues bigint[], after_positions bigint[], after_keys bytea[], after_names bytea[],
  INOUT answer bytea) LANGUAGE plpgsql
AS $$
DECLARE
  seen text;
  floors bigint[] := '{}';
  queue integer;
  page bytea;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  seen := leasehold.enter_3(ticket, known_lineage, declared);
  answer := '';
  FOR i IN 1 .. cardinality(limits) LOOP
    IF keys[i] IS NULL THEN
      queue := queues[i]::integer;
      floors[queue] := coalesce(floors[queue], leasehold.timer_floor(queues[i], seen));
      IF floors[queue] > after_dues[i] THEN
        after_dues[i] := floors[queue];
        after_positions[i] := from_positions[i];
        after_keys[i] := '';
        after_names[i] := '';
      END IF;
    END IF;
    SELECT boolsend(bool_or(NOT fits) IS TRUE) || int4send(count(*) FILTER (WHERE fits)::integer)
        || coalesce(string_agg(leasehold.sized(key) || leasehold.sized(name) || int8send(token)
             || int8send(due_millis) || int4send(failures) || leasehold.sized(command) || leasehold.sized(body), '')
           FILTER (WHERE fits), '')
      INTO page
      FROM (
        SELECT *, count(*) OVER earlier < limits[i]
          AND coalesce(sum(octet_length(key) + octet_length(name) + octet_length(body)) OVER earlier, 0)
            < page_bytes AS fits
        FROM (
          (SELECT * FROM leasehold.timer_queue
           WHERE key = keys[i] AND name >= coalesce(after_names[i] || '\x00'::bytea, '')
           ORDER BY name LIMIT limits[i] + 1)
          UNION ALL
          (SELECT * FROM leasehold.timer_queue
           WHERE keys[i] IS NULL AND (failures > 0) = queues[i]
             AND (due_millis, key_position, key || '', name || '')
               > (after_dues[i], after_positions[i], after_keys[i], after_names[i])
             AND due_millis <= untils[i] AND key_position >= from_positions[i] AND key_position < to_positions[i]
           ORDER BY due_millis, key_position, key || '', name || '' LIMIT limits[i] + 1)) either
        WINDOW earlier AS (ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)) shown;
    answer := answer || page;
    EXIT WHEN octet_length(answer) >= max_bytes;
  END LOOP;
  COMMIT;
END $$;
