-- The settings and records of history. The procedure commit_4 files the records.

CREATE OR REPLACE FUNCTION leasehold.table_of(key bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
RETURN substring(key FOR position('\xff'::bytea IN key) - 1);

CREATE OR REPLACE FUNCTION leasehold.name_of(key bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
RETURN substring(key FROM position('\xff'::bytea IN key) + 1);

-- A name in ASCII with no NUL or backslash stands for itself, so that one index serves the store and the
-- view. Any other is written in hex, which does not depend on the database's encoding.
CREATE OR REPLACE FUNCTION leasehold.record_key(name bytea) RETURNS text LANGUAGE sql IMMUTABLE
RETURN CASE WHEN octet_length(encode(name, 'escape')) = octet_length(name) THEN encode(name, 'escape')
            ELSE '\x' || encode(name, 'hex') END;

CREATE OR REPLACE FUNCTION leasehold.setting_bytes(revision bigint, era bigint, keep bigint, since bigint)
RETURNS bytea LANGUAGE sql IMMUTABLE
RETURN coalesce(int8send(revision) || int8send(era) || int8send(keep) || int8send(since),
                decode(repeat('00', 32), 'hex'));

-- Takes a setting if it is newer, in the order of HistorySetting.newer, and answers the one that counts.
CREATE OR REPLACE PROCEDURE leasehold.set_history(
  ticket bigint[], known_lineage uuid, declared text, wanted bytea,
  new_revision bigint, new_era bigint, keep bigint, since bigint, INOUT answer bytea) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  -- A commit that began before a feed or a history was on may bring nothing for it. Whoever has turned it on
  -- comes here again to note since when it is kept, and so does a mirror that finds no such time.
  IF EXISTS (SELECT FROM leasehold.history_tables
             WHERE name = wanted AND era = new_era AND keep_millis > 0 AND since_millis = 0) THEN
    IF NOT leasehold.commits_end_within('1.5 s') THEN
      RAISE lock_not_available USING MESSAGE = 'A commit that began before this setting has not ended.';
    END IF;
  END IF;
  -- The purge holds this too, so none goes on by a shorter time once a longer one has been confirmed.
  PERFORM pg_advisory_xact_lock(1818583411, 6);
  -- A setting that says "none" must not begin format 4.
  IF new_revision > 0 THEN
    PERFORM leasehold.add_setting(wanted, 0, 0);
  END IF;
  UPDATE leasehold.history_tables SET
    revision = new_revision, era = new_era, keep_millis = keep, since_millis = since
    WHERE name = wanted AND (era, revision, keep_millis, since_millis) < (new_era, new_revision, keep, since);
  SELECT leasehold.setting_bytes(revision, era, keep_millis, since_millis) INTO answer
    FROM leasehold.history_tables WHERE name = wanted;
  answer := coalesce(answer, leasehold.setting_bytes(0, 0, 0, 0));
  COMMIT;
END $$;

CREATE OR REPLACE PROCEDURE leasehold.history_settings(
  ticket bigint[], known_lineage uuid, declared text, INOUT answer bytea) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  SELECT coalesce(string_agg(
      leasehold.sized(name) || leasehold.setting_bytes(revision, era, keep_millis, since_millis), ''), '')
    INTO answer FROM leasehold.history_tables WHERE name < '\xff';
  COMMIT;
END $$;

-- Answers one page for each key, until it holds max_bytes; the caller asks for the rest again. A page is
-- the setting, the horizon, the row without its owner if that is wanted, whether there are more records,
-- their count, and the records. One statement reads all of it, so it is of one moment.
CREATE OR REPLACE PROCEDURE leasehold.read_history(
  ticket bigint[], known_lineage uuid, declared text, max_bytes bigint, page_bytes bigint,
  caller_now_millis bigint, retention_millis bigint, old_snapshot text,
  keys bytea[], before_versions bigint[], before_places bigint[], limits bigint[], with_rows boolean[],
  INOUT answer bytea) LANGUAGE plpgsql
AS $$
DECLARE
  earlier pg_snapshot;
  page bytea;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  IF split_part(leasehold.enter_3(ticket, known_lineage, declared), ' ', 1) = split_part(old_snapshot, ' ', 1) THEN
    earlier := split_part(old_snapshot, ' ', 2);
  END IF;
  answer := '';
  FOR i IN 1 .. cardinality(keys) LOOP
    SELECT leasehold.setting_bytes(t.revision, t.era, t.keep_millis, t.since_millis)
        || int8send(coalesce(t.horizon_millis, 0))
        || CASE WHEN NOT with_rows[i] THEN '' ELSE
             int8send(leasehold.horizon(s.horizon_millis, caller_now_millis, retention_millis))
             || boolsend(leasehold.is_in(earlier, r.writer,
                  pg_snapshot_xmax(pg_current_snapshot())::text::bigint) IS TRUE)
             || leasehold.row_bytes(r.show_old_millis, coalesce(r.version, s.purged_version),
                  r.newest_request_millis, r.ledger, r.value) END
        || found.bytes
      INTO page
      FROM leasehold.store s
      LEFT JOIN leasehold.history_tables t ON t.name = leasehold.table_of(keys[i])
      LEFT JOIN (SELECT xmin AS writer, * FROM leasehold.rows r
                 WHERE with_rows[i] AND key = keys[i] ORDER BY r.era DESC LIMIT 1) r ON true,
      LATERAL (
        SELECT boolsend(bool_or(NOT fits) IS TRUE) || int4send(count(*) FILTER (WHERE fits)::integer)
          || coalesce(string_agg(
               int8send(version) || int4send(place) || int8send(time_millis) || int4send(kind)
                 || leasehold.sized(request) || leasehold.sized(procedure) || int4send(procedure_version)
                 || int4send(argument_status) || leasehold.sized(argument)
                 || int4send(coalesce(cardinality(partners), 0))
                 || coalesce((SELECT string_agg(leasehold.sized(p.key) || int8send(p.version) || int8send(p.life), '')
                              FROM unnest(partners, partner_numbers[: cardinality(partners)],
                                          partner_numbers[cardinality(partners) + 1 :]) p(key, version, life)), '')
                 || leasehold.sized(undo), '' ORDER BY version DESC, place DESC) FILTER (WHERE fits), '') AS bytes
        FROM (
          SELECT *, count(*) OVER newer < limits[i] AND coalesce(sum(leasehold.record_size(
                      undo, argument, partners)) OVER newer, 0) < page_bytes AS fits
          -- The limit comes first, so that no search goes through all the records that await the purge.
          FROM (SELECT * FROM leasehold.records
                WHERE limits[i] > 0 AND key = leasehold.record_key(leasehold.name_of(keys[i])) AND table_id = t.id
                  AND (version, place) < (before_versions[i], before_places[i]::integer)
                ORDER BY version DESC, place DESC LIMIT limits[i] + 1) newest
          WHERE t.keep_millis > 0 AND newest.era = t.era AND filed_millis > t.horizon_millis
          WINDOW newer AS (ORDER BY version DESC, place DESC ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
        ) shown) found
      WHERE s.only_row;
    answer := answer || page;
    EXIT WHEN octet_length(answer) >= max_bytes;
  END LOOP;
  COMMIT;
END $$;

-- About how large a record is. This fetches no large value.
CREATE OR REPLACE FUNCTION leasehold.record_size(undo bytea, argument bytea, partners bytea[]) RETURNS integer
LANGUAGE sql STABLE
RETURN 64 + octet_length(undo) + coalesce(octet_length(argument), 0) + coalesce(octet_length(array_send(partners)), 0);
