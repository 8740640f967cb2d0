-- What a process needs to be admitted to one server, and to stay with it.

-- The server's name, and the standbys that it is meant to have.
CREATE OR REPLACE FUNCTION leasehold.situation() RETURNS text LANGUAGE sql STABLE
AS $$ SELECT leasehold.server() || ' ' || current_setting('synchronous_standby_names') $$;

-- Passes a ticket on. A new connection, or a pooler, can lead any call to another server.
CREATE OR REPLACE FUNCTION leasehold.only_in_4(admitted text, ticket bigint[]) RETURNS bigint[]
LANGUAGE plpgsql
AS $$
BEGIN
  IF admitted <> leasehold.situation() OR current_setting('standard_conforming_strings') = 'off' THEN
    RAISE SQLSTATE 'LH002' USING MESSAGE = 'The server, or one of its settings, has changed.';
  END IF;
  RETURN ticket;
END $$;

-- What a process of 0.9.0 to 0.11.1 calls when it starts or reconnects.
CREATE OR REPLACE PROCEDURE leasehold.open_3(
  ticket bigint[], known_lineage uuid, declared text, cluster text, anchored bigint[],
  INOUT answer text) LANGUAGE plpgsql
AS $$
BEGIN
  RAISE object_not_in_prerequisite_state USING MESSAGE =
    'This database has been upgraded to release 0.12.0, and cannot go back. Start this process on that release.';
END $$;

-- Gives a new database to the cluster, or makes sure that it is the cluster's already. It answers the
-- lineage, the time, the horizon, and whether the database has the anchor's calls.
CREATE OR REPLACE PROCEDURE leasehold.open_5(
  ticket bigint[], known_lineage uuid, declared text, cluster text, anchored bigint[],
  INOUT answer text) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  -- Each try to start has a new lane. This keeps all but four from waiting for an absent standby.
  PERFORM pg_advisory_xact_lock(1818583411, 8 + (ticket[1] & 3)::integer);
  IF EXISTS (SELECT FROM pg_class
             WHERE relnamespace = 'leasehold'::regnamespace AND relpersistence = 'u') THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'A table in the schema leasehold is unlogged, so a crash would empty it. Make it logged.';
  END IF;
  UPDATE leasehold.store SET cluster_id = cluster WHERE only_row AND cluster_id IS NULL;
  SELECT concat_ws(' ', lineage, leasehold.now_millis(), horizon_millis, (NOT leasehold.lacks(anchored))::text)
    INTO answer FROM leasehold.store WHERE only_row AND cluster_id = cluster;
  IF NOT FOUND THEN
    RAISE SQLSTATE 'LH002' USING MESSAGE = 'Another cluster has just taken this database.';
  END IF;
  UPDATE leasehold.last_server SET name = leasehold.server() WHERE only_row AND name <> leasehold.server();
  IF leasehold.lacks(anchored) THEN
    -- A deposed primary has no standby to wait for. If this is a restore, the next call waits.
    SET LOCAL synchronous_commit = local;
  END IF;
  COMMIT;
END $$;

-- Asked of the URL's other hosts. Takes pairs as lacks does, and answers 1 or 0 for each. A standby
-- replays only what it has flushed, so a call that it shows is on its disk.
DROP FUNCTION IF EXISTS leasehold.standby_has(bigint[]);
CREATE OR REPLACE FUNCTION leasehold.standby_has(asked bigint[], declared text DEFAULT '')
RETURNS text LANGUAGE plpgsql
SET enable_seqscan = off SET enable_bitmapscan = off SET plan_cache_mode = force_generic_plan SET jit = off
AS $$
DECLARE
  answer text := '';
BEGIN
  FOR i IN 1 .. cardinality(asked) BY 2 LOOP
    answer := answer || CASE WHEN leasehold.lacks(asked[i : i + 1]) THEN '0' ELSE '1' END;
  END LOOP;
  IF NOT pg_is_in_recovery() THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'One of its hosts is not a standby.';
  ELSIF current_setting('fsync') = 'off' AND NOT string_to_array(declared, ',') && '{fsync,standby_fsync}' THEN
    RAISE SQLSTATE 'LH003' USING MESSAGE =
      'A standby has fsync = off, so it can lose acknowledged writes. Set it to on and run sync there, or '
      'declare durable-without=standby_fsync if this service''s storage makes up for it.';
  END IF;
  RETURN answer;
END $$;

-- The rows by which a whole table is known. No key has these bytes, and no purge takes them.
IF revision < 4 THEN
  INSERT INTO leasehold.rows (key, epoch, version) VALUES ('\xffff', 0, 0) ON CONFLICT DO NOTHING;
  INSERT INTO leasehold.receipts (issued_millis, key, request, receipt)
    VALUES (9223372036854775807, '\xffff', '', '') ON CONFLICT DO NOTHING;
END IF;
