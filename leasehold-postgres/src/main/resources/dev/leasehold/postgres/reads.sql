-- Reads that write nothing, and so wait for no disk and no standby. It answers only for keys that are
-- absent, or whose rows are small and as they were in old_snapshot, which is durable. The caller
-- asks load_4 for the others. The answer is the horizon and then one part for each key, or nothing
-- if this is not the server and the data that the caller knows.
--
-- It cannot tell that a standby has been promoted. So the caller uses the answer only soon after a
-- call that the coordinator recorded.
--
-- It is one plain query, so its snapshot is older than its locks at any isolation level. If the rows
-- have been rewritten in between, the snapshot shows their former file, and it answers nothing.
CREATE OR REPLACE FUNCTION leasehold.read_old_5(
  known_lineage uuid, caller_now_millis bigint, retention_millis bigint, old_snapshot text,
  max_row_bytes integer, keys bytea[]) RETURNS bytea LANGUAGE plpgsql STABLE
SET search_path = leasehold SET enable_seqscan = off SET enable_bitmapscan = off
SET plan_cache_mode = force_generic_plan SET jit = off SET lock_timeout = '2s'
SET standard_conforming_strings = on
AS $$
DECLARE
  earlier pg_snapshot := split_part(old_snapshot, ' ', 2);
  next_id bigint := pg_snapshot_xmax(pg_current_snapshot())::text;
BEGIN
  IF split_part(old_snapshot, ' ', 1) <> leasehold.server() THEN
    RETURN '';
  END IF;
  RETURN coalesce((
    SELECT int8send(leasehold.horizon(s.horizon_millis, caller_now_millis, retention_millis)) || (
      SELECT string_agg(coalesce((
          SELECT CASE
            WHEN octet_length(ledger) + coalesce(octet_length(value), 0) <= max_row_bytes
              AND leasehold.is_in(earlier, xmin, next_id)
            THEN '\x01'::bytea || int4send(show_old_millis) || int8send(version)
              || int8send(newest_request_millis) || int4send(octet_length(ledger)) || ledger
              || coalesce(int4send(octet_length(value)) || value, int4send(-1))
              || int8send(leasehold.owner_at(epoch, r.owner, r.owner_epoch)) || int8send(epoch)
            ELSE '\x00'::bytea END
          FROM leasehold.rows r WHERE key = wanted ORDER BY r.era DESC LIMIT 1),
        -- An absent key's version is the last purge's, which must be durable too.
        CASE WHEN leasehold.is_in(earlier, s.xmin, next_id)
          THEN '\x0100000000'::bytea || int8send(s.purged_version)
            || '\x000000000000000000000000ffffffff'::bytea || int8send(0) || int8send(0)
          ELSE '\x00'::bytea END), '')
      FROM unnest(keys) wanted)
    FROM leasehold.store s WHERE only_row AND lineage = known_lineage AND NOT halted
      AND EXISTS (SELECT FROM leasehold.rows WHERE key = '\xffff')
      AND (SELECT relfilenode = pg_relation_filenode(oid) FROM pg_class
           WHERE oid = 'leasehold.rows'::regclass)), '');
END $$;

-- Answers the last key looked at, unless the range has ended, and then the rows that have a value.
--
-- While a snapshot stays open, a scan steps over every version since. So a page also ends once that has
-- taken it to many blocks, since other calls may be waiting for its connection.
CREATE OR REPLACE PROCEDURE leasehold.scan_3(
  ticket bigint[], known_lineage uuid, declared text, lowest bytea, above bytea, max_rows integer,
  max_bytes integer, with_values boolean, INOUT answer bytea) LANGUAGE plpgsql
AS $$
DECLARE
  parts bytea[] := '{}';
  size bigint := 0;
  looked_at integer := 0;
  last_key bytea;
  stored record;
  last_block bigint;
  is_full boolean := false;
  indexed boolean;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  last_block := pg_stat_get_xact_blocks_fetched('leasehold.rows'::regclass) + 5000;
  indexed := EXISTS (
    SELECT FROM pg_index WHERE indexrelid = to_regclass('leasehold.rows_with_values') AND indisvalid);
  FOR stored IN
    (SELECT * FROM leasehold.rows
     WHERE indexed AND empty_since_millis IS NULL AND key || '' >= lowest AND key || '' < above
     ORDER BY key || '' LIMIT max_rows)
    UNION ALL
    (SELECT * FROM leasehold.rows
     WHERE NOT indexed AND key >= lowest AND key < above ORDER BY key LIMIT max_rows)
  LOOP
    looked_at := looked_at + 1;
    last_key := stored.key;
    IF stored.value IS NOT NULL THEN
      parts := array_append(parts, leasehold.sized(stored.key) || int8send(stored.version)
        || int8send(stored.newest_request_millis) || leasehold.sized(stored.ledger)
        || leasehold.sized(CASE WHEN with_values THEN stored.value ELSE '' END));
      size := size + octet_length(parts[cardinality(parts)]);
    END IF;
    is_full := size >= max_bytes OR looked_at = max_rows
      OR pg_stat_get_xact_blocks_fetched('leasehold.rows'::regclass) > last_block + looked_at;
    EXIT WHEN is_full;
  END LOOP;
  answer := leasehold.sized(CASE WHEN is_full THEN last_key END)
    || coalesce((SELECT string_agg(p, '') FROM unnest(parts) p), '');
  COMMIT;
END $$;
