-- What every call does first, and the calls that check which database this is.
--
-- A process calls one procedure for each batch. The procedure commits before it returns, so no
-- lock is held while the server waits for its caller, however slowly that sends or reads. Names end
-- in the format's number where processes of format 1 may still be calling a procedure of their own.
--
-- A table that ALTER TABLE has rewritten looks empty to any earlier snapshot. So a statement must take
-- its snapshot after its locks, as it does only at READ COMMITTED and in a function that is not STABLE.

CREATE OR REPLACE FUNCTION leasehold.now_millis() RETURNS bigint LANGUAGE sql STABLE
AS $$ SELECT (extract(epoch FROM now()) * 1000)::bigint $$;

CREATE OR REPLACE FUNCTION leasehold.sized(bytes bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
AS $$ SELECT coalesce(int4send(octet_length(bytes)) || bytes, int4send(-1)) $$;

-- Differs between any two copies of the data, and also changes with a restart or a promotion.
CREATE OR REPLACE FUNCTION leasehold.server() RETURNS text LANGUAGE sql STABLE
AS $$ SELECT extract(epoch FROM pg_postmaster_start_time())::text || '/'
  || 'leasehold.store'::regclass::oid::text || '/' || hashtext(current_database())::text $$;

-- Whether a row's writer had ended by a snapshot. A row has only the low 32 bits of that id, which is
-- taken to be the last such below next_id. So a very old row may seem new, but no new one old.
CREATE OR REPLACE FUNCTION leasehold.is_in(snapshot pg_snapshot, writer xid, next_id bigint) RETURNS boolean
LANGUAGE sql STABLE
AS $$ SELECT pg_visible_in_snapshot(
  greatest(0, next_id - ((next_id - writer::text::bigint) & 4294967295))::text::xid8, snapshot) $$;

CREATE OR REPLACE FUNCTION leasehold.horizon(stored bigint, caller_now_millis bigint, retention_millis bigint)
RETURNS bigint LANGUAGE sql STABLE
AS $$ SELECT greatest(stored, least(caller_now_millis, leasehold.now_millis()) - retention_millis) $$;

-- A primary whose standby has been promoted may go on answering read_old for a moment. So a server
-- that is new to this data commits nothing until that moment is over. It sleeps in parts, since one
-- jump of the wall clock can cut a sleep short.
CREATE OR REPLACE FUNCTION leasehold.await_predecessor() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$
BEGIN
  IF (SELECT name FROM leasehold.last_server WHERE only_row) <> leasehold.server() THEN
    PERFORM pg_sleep(0.05) FROM generate_series(1, 6);
    PERFORM set_config('leasehold.entered', 'yes', true);
    UPDATE leasehold.last_server SET name = leasehold.server() WHERE only_row;
  END IF;
END $$;

-- Takes pairs of a lane and a call that was answered on it. A promoted standby, a backup or a copy
-- that lacks one of those calls is behind.
CREATE OR REPLACE FUNCTION leasehold.lacks(answered bigint[]) RETURNS boolean LANGUAGE plpgsql
AS $$
DECLARE
  newest bigint;
BEGIN
  FOR i IN 1 .. cardinality(answered) BY 2 LOOP
    SELECT call INTO newest FROM leasehold.calls WHERE lane = answered[i] ORDER BY call DESC LIMIT 1;
    IF coalesce(newest, 0) < answered[i + 1] THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

-- Starts every transaction. A setting can change at any time, so each one checks them.
--
-- A ticket is the call's lane, its number, the number from which its lane's older calls are to be
-- deleted or else 0, and then the pairs that the database must not lack. "declared" names the settings
-- that may be off, and what else the caller can handle or has checked.
--
-- It returns the server and a snapshot, which names the transactions that have ended. That is taken
-- before this one has an id, so no id in it can be given out again after a crash.
CREATE OR REPLACE FUNCTION leasehold.enter_2(ticket bigint[], known_lineage uuid, declared text)
RETURNS text LANGUAGE plpgsql
AS $$
DECLARE
  server text := leasehold.server();
  store record;
  ignored text;
  lost constant text := 'The database has lost acknowledged writes, as when an asynchronous '
    'standby is promoted. Bring back the copy that has them, or accept the loss: stop every '
    'member and gateway, and CALL leasehold.after_restore().';
  unsafe text := CASE
    WHEN current_setting('fsync') = 'off' AND 'fsync' <> ALL (string_to_array(declared, ',')) THEN 'fsync'
    WHEN current_setting('full_page_writes') = 'off'
      AND 'full_page_writes' <> ALL (string_to_array(declared, ',')) THEN 'full_page_writes'
    WHEN current_setting('synchronous_commit') = 'off'
      OR current_setting('synchronous_commit') IN ('local', 'remote_write')
        AND current_setting('synchronous_standby_names') <> '' THEN 'synchronous_commit'
  END;
BEGIN
  IF unsafe IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'With %s = %s, PostgreSQL can lose acknowledged writes. Set it to on%s.',
      unsafe, current_setting(unsafe),
      CASE WHEN unsafe <> 'synchronous_commit' THEN format(
        ', or declare durable-without=%s if this service''s storage makes up for it', unsafe) END);
  END IF;
  ignored :=
    -- A warning is the only sign of a commit that stopped waiting for its standby.
    set_config('client_min_messages', 'warning', true)
    -- A plan made while a table was small must not scan it once it is large.
    || set_config('enable_seqscan', 'off', true)
    || set_config('enable_bitmapscan', 'off', true)
    || set_config('plan_cache_mode', 'force_generic_plan', true)
    -- In a table of format 1, era is a function that is called as if it were a column.
    || set_config('search_path', 'leasehold', true)
    || set_config('leasehold.entered', 'yes', true)
    || set_config('jit', 'off', true)
    || set_config('lock_timeout', '2s', true)
    -- A server process that waits for its standby does not notice that its caller has hung up.
    -- Resends queue behind it here, so that they do not leave one more such process each.
    || pg_advisory_xact_lock(ticket[1])::text;
  SELECT s.lineage, s.halted, l.name, pg_current_snapshot()::text AS snapshot INTO store
    FROM leasehold.store s, leasehold.last_server l WHERE s.only_row AND l.only_row;
  IF store.name <> server THEN
    PERFORM leasehold.await_predecessor();
  END IF;
  IF known_lineage <> store.lineage THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'The database has been restored or replaced since this process started. Restart it.';
  ELSIF store.halted THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = lost;
  ELSIF leasehold.lacks(ticket[4:]) THEN
    RAISE SQLSTATE 'LH001' USING MESSAGE = lost;
  END IF;
  -- A commit that was cancelled, or cut short by a restart, is visible before the standby has it.
  -- This row makes even a transaction that only reads write to the log behind all that it saw, and
  -- wait for the standby.
  INSERT INTO leasehold.calls (lane, call) VALUES (ticket[1], ticket[2]) ON CONFLICT DO NOTHING;
  IF ticket[3] > 0 THEN
    DELETE FROM leasehold.calls WHERE lane = ticket[1] AND call >= ticket[3] AND call < ticket[2];
  END IF;
  RETURN server || ' ' || store.snapshot;
END $$;

-- Processes of 0.4.0 and earlier call this themselves.
CREATE OR REPLACE PROCEDURE leasehold.halt(known_lineage uuid, INOUT answer boolean)
LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM set_config('leasehold.entered', 'yes', true);
  UPDATE leasehold.store SET halted = true WHERE only_row AND lineage = known_lineage;
  answer := FOUND;
  COMMIT;
END $$;

-- Checks again, since a pooler may give this call to another server, which lacks nothing.
CREATE OR REPLACE PROCEDURE leasehold.halt_if_behind(
  ticket bigint[], known_lineage uuid, INOUT answer boolean) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  answer := NOT pg_is_in_recovery() AND leasehold.lacks(ticket[4:]);
  IF answer THEN
    CALL leasehold.halt(known_lineage, answer);
  END IF;
END $$;

-- Answers the lineage, the time, the horizon, whether the database has the call that the cluster
-- remembers, the server, and a snapshot.
CREATE OR REPLACE PROCEDURE leasehold.describe(
  ticket bigint[], known_lineage uuid, declared text, remembered bigint[], INOUT answer text)
LANGUAGE plpgsql
AS $$
DECLARE
  seen text;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  seen := leasehold.enter_2(ticket, known_lineage, declared);
  SELECT concat_ws(' ', lineage, leasehold.now_millis(), horizon_millis,
                   (NOT leasehold.lacks(remembered))::text, seen)
    INTO answer FROM leasehold.store WHERE only_row;
  COMMIT;
  PERFORM leasehold.leave(declared);
END $$;

-- Gives a new database to the cluster, or makes sure that it is the cluster's already. Earlier
-- releases give a remembered lane, which is not used.
CREATE OR REPLACE PROCEDURE leasehold.open_2(
  ticket bigint[], known_lineage uuid, declared text, cluster text, remembered_lane bigint,
  INOUT answer text) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_2(ticket, known_lineage, declared);
  -- Each try to start has a new lane. This keeps all but four from waiting for an absent standby.
  PERFORM pg_advisory_xact_lock(1818583411, 8 + (ticket[1] & 3)::integer);
  IF EXISTS (SELECT FROM pg_class
             WHERE relnamespace = 'leasehold'::regnamespace AND relpersistence = 'u') THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'A table in the schema leasehold is unlogged, so a crash would empty it. Make it logged.';
  END IF;
  UPDATE leasehold.store SET cluster_id = cluster WHERE only_row AND cluster_id IS NULL;
  SELECT cluster_id INTO answer FROM leasehold.store WHERE only_row;
  IF answer <> cluster THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'This database holds the data of cluster %s, but this process belongs to cluster %s.',
      answer, cluster);
  END IF;
  COMMIT;
END $$;

-- Deletes the calls that are over a week old by both clocks, except on the remembered lane. A running
-- process looks for a call for a day, by its own clock.
CREATE OR REPLACE PROCEDURE leasehold.forget_calls(
  ticket bigint[], known_lineage uuid, declared text, caller_now_millis bigint, remembered_lane bigint,
  INOUT answer boolean) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_2(ticket, known_lineage, declared);
  DELETE FROM leasehold.calls WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM leasehold.calls
    WHERE called_at < least(now(), to_timestamp(caller_now_millis / 1000.0)) - interval '7 days'
      AND lane <> remembered_lane
    FOR UPDATE SKIP LOCKED));
  answer := true;
  COMMIT;
END $$;

-- For an operator, after a restore and before any member or gateway starts. Requests made until now
-- may have lost their receipts, so the horizon passes them: a retry is answered "unknown", and does
-- not run. That horizon also shows the cluster that the restore was meant.
CREATE OR REPLACE PROCEDURE leasehold.after_restore() LANGUAGE sql
AS $$
  SELECT set_config('leasehold.entered', 'yes', true);
  UPDATE leasehold.store SET
    lineage = gen_random_uuid(),
    halted = false,
    horizon_millis = greatest(horizon_millis, leasehold.now_millis());
  -- The note of serve_coordinator is as old as the backup.
  UPDATE leasehold.receipts SET receipt = receipt || ' restored'::bytea
    WHERE issued_millis = 9223372036854775807 AND key = '\xffff' AND request = '' AND receipt <> '';
$$;
