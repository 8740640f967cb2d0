-- Indexes. A process makes their entries from the values that it commits, and commit_4 takes a batch only if
-- that process knew the present definitions. A definition is a row of history_tables, and counts while its era is odd.

CREATE OR REPLACE FUNCTION leasehold.index_id(id integer, era bigint) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN (id::bigint << 32) + era;

CREATE OR REPLACE FUNCTION leasehold.index_settings() RETURNS TABLE (name bytea, id integer, era bigint)
LANGUAGE plpgsql
AS $$
BEGIN
  RETURN QUERY SELECT t.name, t.id, t.era FROM leasehold.history_tables t
    WHERE t.name > 'leasehold.index/'::bytea AND t.name < 'leasehold.index0'::bytea;
END $$;

-- Answers the name, era and id of each index that has ever existed.
CREATE OR REPLACE PROCEDURE leasehold.list_indexes(
  ticket bigint[], known_lineage uuid, declared text, INOUT answer bytea) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  SELECT coalesce(string_agg(leasehold.sized(name) || int8send(era) || int8send(leasehold.index_id(id, era)), ''), '')
    INTO answer FROM leasehold.index_settings();
  COMMIT;
END $$;

-- Answers the values that patches are to fill, or null for a key that is at another version. It need not be
-- durable, since a patch lands only on that version. It must be of the server that gets the patch, since a deposed
-- primary may have another value under that version.
CREATE OR REPLACE FUNCTION leasehold.values_at(keys bytea[], versions bigint[]) RETURNS bytea LANGUAGE plpgsql
SET search_path = leasehold SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off
AS $$
BEGIN
  RETURN (SELECT string_agg(leasehold.sized((
      SELECT CASE WHEN r.version = w.version THEN value END FROM leasehold.rows r
      WHERE r.key = w.key ORDER BY r.era DESC LIMIT 1)), '' ORDER BY n)
    FROM unnest(keys, versions) WITH ORDINALITY AS w(key, version, n));
END $$;

-- Replaces the entries of keys whose rows are locked. An entry of null removes one.
CREATE OR REPLACE FUNCTION leasehold.put_index_entries(
  unfit bigint[], commits bigint[], ids bigint[], keys bytea[], entries bytea[], expiries bigint[])
RETURNS void LANGUAGE plpgsql
AS $$
BEGIN
  WITH given AS (
      SELECT * FROM (SELECT unnest(commits), unnest(ids), unnest(keys), unnest(entries), unnest(expiries))
        AS g(commit, id, key, entry, expiry)
      WHERE g.commit <> ALL (unfit)),
    removed AS (
      DELETE FROM leasehold.index_entries WHERE ctid = ANY (ARRAY(
        SELECT (SELECT e.ctid FROM leasehold.index_entries e WHERE e.index_id = g.id AND e.key = g.key)
        FROM given g WHERE g.entry IS NULL)))
  INSERT INTO leasehold.index_entries AS e (index_id, expires_millis, key, entry)
    SELECT id, expiry, key, entry FROM given WHERE entry IS NOT NULL
    ON CONFLICT (index_id, key) DO UPDATE SET entry = excluded.entry, expires_millis = excluded.expires_millis
    WHERE (e.entry, e.expires_millis) <> (excluded.entry, excluded.expires_millis);
END $$;

-- Answers one page for each query, until it holds max_bytes; the caller asks for the rest again. A page is an
-- IndexQuery.State, a count, and up to one entry more than the limit.
--
-- While a snapshot stays open, a query steps over every entry that has been deleted since. So a batch also ends once
-- it has taken a while, since other calls may be waiting for its connection.
CREATE OR REPLACE PROCEDURE leasehold.read_indexes(
  ticket bigint[], known_lineage uuid, declared text, max_bytes bigint,
  names bytea[], lowests bytea[], aboves bytea[], backwards boolean[], limits bigint[],
  INOUT answer bytea) LANGUAGE plpgsql
AS $$
DECLARE
  page bytea;
  deadline timestamptz;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  deadline := clock_timestamp() + interval '25 ms';
  answer := '';
  FOR i IN 1 .. cardinality(names) LOOP
    -- One statement, so that no index is dropped between the look at its state and the reading.
    SELECT CASE WHEN progress IS DISTINCT FROM '\xffff' THEN '\x0200000000'::bytea ELSE (
        SELECT '\x00'::bytea || int4send(count(*)::integer)
          || coalesce(string_agg(leasehold.sized(entry) || int8send(expires_millis), ''), '')
        FROM ((SELECT * FROM leasehold.index_entries
               WHERE NOT backwards[i] AND index_id + 0 = t.id AND entry >= lowests[i] AND entry < aboves[i]
               ORDER BY entry LIMIT limits[i] + 1)
              UNION ALL
              (SELECT * FROM leasehold.index_entries
               WHERE backwards[i] AND index_id + 0 = t.id AND entry >= lowests[i] AND entry < aboves[i]
               ORDER BY entry DESC LIMIT limits[i] + 1)) either) END
      INTO page
      FROM (SELECT leasehold.index_id(id, era) FROM leasehold.history_tables WHERE name = names[i] AND era % 2 = 1) t(id),
        LATERAL (SELECT (SELECT entry FROM leasehold.index_entries WHERE index_id = t.id AND key = '')) p(progress);
    answer := answer || coalesce(page, '\x0100000000');
    EXIT WHEN octet_length(answer) >= max_bytes OR clock_timestamp() > deadline;
  END LOOP;
  COMMIT;
END $$;

-- Waits for the batches of commits that are under way, which may not know of a new setting. It blocks none.
CREATE OR REPLACE FUNCTION leasehold.commits_end_within(patience interval) RETURNS boolean LANGUAGE plpgsql
AS $$
DECLARE
  deadline constant timestamptz := clock_timestamp() + patience;
  earlier text[];
BEGIN
  WHILE clock_timestamp() < deadline LOOP
    earlier := ARRAY(
      SELECT virtualtransaction FROM pg_locks
      WHERE locktype = 'advisory' AND classid = 1818583411 AND objid = 20 AND objsubid = 2
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND (earlier IS NULL OR virtualtransaction = ANY (earlier)));
    IF cardinality(earlier) = 0 THEN
      RETURN true;
    END IF;
    PERFORM pg_sleep(0.002);
  END LOOP;
  RETURN false;
END $$;

-- Finds the next step of upkeep. It answers nothing if there is none, and one byte if it should be called again.
-- Otherwise it answers an index's name and id, its progress, the last key of a page unless the table ends there, and
-- that page's rows. The caller gives their entries to file_index_page. It is given no index that another process is
-- building, unless that is the one that it goes on with.
CREATE OR REPLACE PROCEDURE leasehold.next_index_page(
  ticket bigint[], known_lineage uuid, declared text, going_on bigint, max_rows integer, max_bytes integer,
  INOUT answer bytea) LANGUAGE plpgsql
AS $$
DECLARE
  setting record;
  wanted bigint;
  progress bytea;
  table_name bytea;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  answer := '';
  FOR setting IN SELECT * FROM leasehold.index_settings() WHERE era % 2 = 1 LOOP
    wanted := leasehold.index_id(setting.id, setting.era);
    table_name := substring(setting.name FROM 17);
    table_name := substring(table_name FROM position('/'::bytea IN table_name) + 1);
    IF NOT EXISTS (SELECT FROM leasehold.index_entries WHERE index_id = wanted AND key = '') THEN
      answer := '\x00';
      CONTINUE WHEN NOT leasehold.commits_end_within('0.2 s');
      INSERT INTO leasehold.index_entries (index_id, expires_millis, key, entry)
        VALUES (wanted, 0, '', '\xff'::bytea || table_name || '\xff'::bytea) ON CONFLICT DO NOTHING;
    END IF;
    UPDATE leasehold.index_entries SET expires_millis = leasehold.now_millis() + 5000
      WHERE index_id = wanted AND key = '' AND entry <> '\xffff'
        AND (wanted = going_on OR expires_millis - leasehold.now_millis() NOT BETWEEN 0 AND 5000)
      RETURNING entry INTO progress;
    CONTINUE WHEN NOT FOUND;
    SELECT leasehold.sized(setting.name) || int8send(wanted) || leasehold.sized(progress)
        || leasehold.sized((array_agg(key ORDER BY key DESC))[1])
        || coalesce(string_agg(leasehold.sized(key) || int8send(coalesce(commit_member, 0))
             || int8send(coalesce(commit_sequence, 0)) || leasehold.sized(value), '') FILTER (WHERE value IS NOT NULL), '')
      INTO answer
      FROM (SELECT *, sum(octet_length(value)) OVER (ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS bytes_before
            FROM (SELECT * FROM leasehold.rows
                  WHERE key > substring(progress FROM 2) AND key < table_name || '\xffff'::bytea
                  ORDER BY key LIMIT max_rows) page) sized
      WHERE coalesce(bytes_before, 0) < max_bytes;
    COMMIT;
    RETURN;
  END LOOP;
  FOR setting IN SELECT * FROM leasehold.index_settings() WHERE era > 1 LOOP
    DELETE FROM leasehold.index_entries WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM leasehold.index_entries
      WHERE index_id >= leasehold.index_id(setting.id, 0) AND index_id < leasehold.index_id(setting.id, setting.era)
      LIMIT 5 * max_rows FOR UPDATE SKIP LOCKED));
    IF FOUND THEN
      answer := '\x00';
      EXIT;
    END IF;
  END LOOP;
  COMMIT;
END $$;

-- Files the entries of a page, but not of keys that have had a commit since, which brought its own. The keys are in
-- the order in which commits lock them. It answers false if another process has done that page.
CREATE OR REPLACE PROCEDURE leasehold.file_index_page(
  ticket bigint[], known_lineage uuid, declared text, wanted bigint, progress bytea, last_key bytea,
  keys bytea[], members bigint[], sequences bigint[], entries bytea[], expiries bigint[],
  INOUT answer boolean) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  UPDATE leasehold.index_entries SET entry = '\xff'::bytea || last_key
    WHERE index_id = wanted AND key = '' AND entry = progress;
  answer := FOUND;
  IF answer THEN
    INSERT INTO leasehold.index_entries (index_id, expires_millis, key, entry)
      SELECT wanted, w.expiry, w.key, w.entry
      FROM (SELECT unnest(keys), unnest(members), unnest(sequences), unnest(entries), unnest(expiries))
        AS w(key, member, sequence, entry, expiry),
        LATERAL (SELECT commit_member, commit_sequence FROM leasehold.rows r
                 WHERE r.key = w.key ORDER BY r.era DESC LIMIT 1 FOR NO KEY UPDATE) r
      WHERE (coalesce(r.commit_member, 0), coalesce(r.commit_sequence, 0)) = (w.member, w.sequence)
      ON CONFLICT DO NOTHING;
  END IF;
  COMMIT;
END $$;
