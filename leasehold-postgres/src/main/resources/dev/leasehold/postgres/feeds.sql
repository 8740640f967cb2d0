-- Transactions end in any order, so a reader must know up to where no entry can still appear. Entries are
-- therefore filed in rounds, and a commit holds a shared lock on its round. A reader opens the next round,
-- waits for the lock of the last, and reads only up to there. So it waits for nothing but commits that have
-- filed their entries, and no commit waits for a reader.

CREATE OR REPLACE FUNCTION leasehold.changes_of(table_name bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
RETURN 'leasehold.changes/'::bytea || table_name;

CREATE OR REPLACE FUNCTION leasehold.is_feed(name bytea) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN position(leasehold.changes_of('') IN name) = 1 OR position('leasehold.events/'::bytea IN name) = 1;

-- The key of a round's advisory lock is 1818583412 and this.
CREATE OR REPLACE FUNCTION leasehold.round_lock(round bigint) RETURNS integer LANGUAGE sql IMMUTABLE
RETURN (round & 2147483647)::integer;

-- Answers a round that no reader passes before this transaction has ended.
CREATE OR REPLACE FUNCTION leasehold.join_round() RETURNS bigint LANGUAGE plpgsql
AS $$
DECLARE
  joined bigint;
  present bigint;
BEGIN
  LOOP
    SELECT round INTO STRICT present FROM leasehold.feed_round ORDER BY round DESC LIMIT 1;
    -- The lock counts only if the round is still open after it has been taken.
    IF present = joined THEN
      RETURN joined;
    ELSIF pg_try_advisory_xact_lock_shared(1818583412, leasehold.round_lock(present)) THEN
      joined := present;
    END IF;
  END LOOP;
END $$;

-- Answers the new row, or nulls before format 4. A round is no lower than the time in microseconds, so that
-- one which is opened after a restore lies beyond the cursors of the data that was lost.
CREATE OR REPLACE FUNCTION leasehold.open_round(OUT opened bigint, OUT ended bigint) LANGUAGE plpgsql
SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off SET lock_timeout = '2s'
AS $$
DECLARE
  earlier bigint;
BEGIN
  PERFORM pg_advisory_xact_lock(1818583411, 7), set_config('leasehold.entered', 'yes', true);
  SELECT round, previous INTO ended, earlier FROM leasehold.feed_round ORDER BY round DESC LIMIT 1;
  -- Whoever ended that round may have died before its commits had.
  PERFORM pg_advisory_xact_lock(1818583412, leasehold.round_lock(earlier));
  UPDATE leasehold.feed_round SET previous = round, round = greatest(round + 1, leasehold.now_millis() * 1000)
    WHERE round = ended RETURNING round INTO opened;
END $$;

-- Answers a round below which every entry has been committed, or never will be. It ends in a new
-- transaction. That one's commit makes the round durable, so this waits for no disk and no standby.
CREATE OR REPLACE PROCEDURE leasehold.close_round(INOUT bound bigint) LANGUAGE plpgsql
AS $$
DECLARE
  rounds record;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  SET LOCAL synchronous_commit = off;
  rounds := leasehold.open_round();
  COMMIT;
  SET LOCAL lock_timeout = '2s';
  PERFORM pg_advisory_xact_lock(1818583412, leasehold.round_lock(rounds.ended));
  bound := coalesce(rounds.opened, 0);
  COMMIT;
END $$;

-- Gives a feed or a table its row in history_tables, unless it has one.
CREATE OR REPLACE FUNCTION leasehold.add_setting(wanted bytea, first_era bigint, first_keep bigint) RETURNS void
LANGUAGE plpgsql
AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM leasehold.history_tables WHERE name = wanted) THEN
    -- This also takes the lock under which ids are given out.
    PERFORM leasehold.begin_format_4();
    INSERT INTO leasehold.history_tables (name, id, era, keep_millis)
      SELECT wanted, max(id) + 1, first_era, first_keep FROM leasehold.history_tables ON CONFLICT DO NOTHING;
  END IF;
END $$;

-- The last step of commit_4, so that a round's lock is held through no wait for another lock. Each entry
-- names its feed by an index into feeds.
CREATE OR REPLACE FUNCTION leasehold.file_entries(
  unfit bigint[], feeds bytea[], commits bigint[], feed_indexes bigint[], parts bigint[], keys bytea[],
  versions bigint[], times bigint[], bodies bytea[]) RETURNS void LANGUAGE plpgsql
AS $$
DECLARE
  noted constant bigint := leasehold.noted_millis();
  batch constant bigint := pg_current_xact_id()::text::bigint << 32;
  round bytea;
  ids integer[];
  eras bigint[];
BEGIN
  SELECT array_agg(t.id ORDER BY n), array_agg(t.era ORDER BY n) INTO ids, eras
    FROM unnest(feeds) WITH ORDINALITY AS f(feed, n)
    LEFT JOIN LATERAL (SELECT * FROM leasehold.history_tables WHERE name = feed LIMIT 1) t ON t.keep_millis > 0
    HAVING count(t.id) > 0;
  IF ids IS NULL THEN
    RETURN;
  END IF;
  round := int8send(leasehold.join_round());
  INSERT INTO leasehold.feed_entries (filed_millis, feed_id, part, place, key, body)
    SELECT leasehold.filing_millis(noted, e.time), ids[e.feed], e.part,
           int8send(eras[e.feed]) || round || int8send(e.version) || int8send(batch | e.n), e.key, e.body
    FROM (SELECT unnest(commits), unnest(feed_indexes), unnest(parts), unnest(keys), unnest(versions),
                 unnest(times), unnest(bodies), generate_subscripts(commits, 1))
      AS e(commit, feed, part, key, version, time, body, n)
    WHERE ids[e.feed] IS NOT NULL AND e.commit <> ALL (unfit);
END $$;

-- Answers one page for each part of a feed, until it holds max_bytes; the caller asks for the rest again. A
-- page is the setting, whether entries were missed, whether there are more, the cursors before and after
-- it, the count, and the entries. One statement reads all of it, so no purge comes in between.
CREATE OR REPLACE PROCEDURE leasehold.read_feed(
  ticket bigint[], known_lineage uuid, declared text, max_bytes bigint, page_bytes bigint,
  feeds bytea[], first_eras bigint[], parts bigint[], cursors bytea[], limits bigint[],
  INOUT answer bytea) LANGUAGE plpgsql
AS $$
DECLARE
  bound bigint;
  page bytea;
BEGIN
  CALL leasehold.close_round(bound);
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  answer := '';
  FOR i IN 1 .. cardinality(feeds) LOOP
    SELECT leasehold.setting_bytes(t.revision, t.era, t.keep_millis, t.since_millis)
        || boolsend((t.dropped[parts[i]] > cursors[i] AND t.dropped[parts[i]] > present.era) IS TRUE)
        || boolsend(found.more)
        || leasehold.sized(greatest(present.era, cursors[i], t.dropped[parts[i]]))
        || leasehold.sized(CASE WHEN found.more THEN found.places[found.count] ELSE present.era || int8send(bound) END)
        || int4send(found.count) || found.bytes
      INTO page
      FROM (VALUES (1)) one LEFT JOIN leasehold.history_tables t ON t.name = feeds[i],
      LATERAL (SELECT int8send(coalesce(t.era, first_eras[i])) AS era) present,
      LATERAL (
        SELECT bool_or(NOT fits) IS TRUE AS more, count(*) FILTER (WHERE fits)::integer AS count,
          array_agg(place) FILTER (WHERE fits) AS places,
          coalesce(string_agg(leasehold.sized(key) || substring(place FROM 17 FOR 8) || leasehold.sized(body), '')
            FILTER (WHERE fits), '') AS bytes
        FROM (
          SELECT *, count(*) OVER earlier < limits[i]
            AND coalesce(sum(octet_length(key) + octet_length(body)) OVER earlier, 0) < page_bytes AS fits
          FROM (SELECT place, key, body FROM leasehold.feed_entries
                WHERE limits[i] > 0 AND t.keep_millis > 0 AND feed_id = t.id AND part = parts[i]
                  AND place > greatest(present.era, cursors[i], t.dropped[parts[i]])
                  AND place < present.era || int8send(bound)
                ORDER BY place LIMIT limits[i] + 1) oldest
          WINDOW earlier AS (ORDER BY place ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
        ) shown) found;
    answer := answer || page;
    EXIT WHEN octet_length(answer) >= max_bytes;
  END LOOP;
  COMMIT;
END $$;

-- Drops each part's entries up to the first that is of the present era and was filed after due, and takes
-- what it has dropped off the two limits. It stays below the round bound, which must be closed, since a
-- reader starts beyond all that has been dropped.
CREATE OR REPLACE FUNCTION leasehold.purge_feed(
  feed bytea, due bigint, bound bigint, from_start boolean, INOUT max_rows integer, INOUT max_bytes bigint)
LANGUAGE plpgsql
AS $$
DECLARE
  t record;
  marks bytea[];
  entry record;
  start bytea;
  last bytea;
  -- What was filed before the time went back is older than that moment, whatever its date.
  old_round constant bigint := (SELECT CASE WHEN purged_millis <= due THEN purged_era ELSE 0 END
                                FROM leasehold.history_tables WHERE name = '\xff');
BEGIN
  SELECT * INTO t FROM leasehold.history_tables WHERE name = feed;
  marks := t.dropped;
  FOR p IN 0 .. 15 LOOP
    start := CASE WHEN from_start THEN '' ELSE coalesce(marks[p], '') END;
    last := NULL;
    FOR entry IN
      SELECT place, filed_millis, octet_length(body) AS size FROM leasehold.feed_entries
      WHERE feed_id = t.id AND part = p AND place > start AND place < int8send(t.era) || int8send(bound)
      ORDER BY place
    LOOP
      EXIT WHEN max_rows <= 0 OR max_bytes <= 0
        OR entry.filed_millis > due AND entry.place > int8send(t.era) || int8send(old_round);
      last := entry.place;
      max_rows := max_rows - 1;
      max_bytes := max_bytes - entry.size;
    END LOOP;
    IF last IS NOT NULL THEN
      DELETE FROM leasehold.feed_entries WHERE feed_id = t.id AND part = p AND place > start AND place <= last;
      marks[p] := greatest(marks[p], last);
    END IF;
  END LOOP;
  UPDATE leasehold.history_tables SET dropped = marks WHERE name = feed AND dropped <> marks;
END $$;
