-- What every call does first, and the calls that check which database this is.
--
-- A process calls one procedure for each batch. The procedure commits before it returns, so no
-- lock is held while the server waits for its caller, however slowly that sends or reads. Names end
-- in the format's number where an older release would otherwise find a procedure to call.
--
-- A table that ALTER TABLE has rewritten looks empty to any earlier snapshot. So a statement must take
-- its snapshot after its locks, as it does only at READ COMMITTED and in a function that is not STABLE.

CREATE OR REPLACE FUNCTION leasehold.now_millis() RETURNS bigint LANGUAGE sql STABLE
AS $$ SELECT (extract(epoch FROM now()) * 1000)::bigint $$;

CREATE OR REPLACE FUNCTION leasehold.sized(bytes bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
AS $$ SELECT coalesce(int4send(octet_length(bytes)) || bytes, int4send(-1)) $$;

-- Differs between any two copies of the data, unless one is a clone of a running machine with its memory.
-- It changes with a restart, but not when PostgreSQL recovers from the crash of one of its processes.
CREATE OR REPLACE FUNCTION leasehold.server() RETURNS text LANGUAGE plpgsql STABLE
AS $$
BEGIN
  RETURN (SELECT concat_ws('/', extract(epoch FROM pg_postmaster_start_time()), 'leasehold.store'::regclass::oid, oid)
          FROM pg_database WHERE datname = current_database());
END $$;

-- Whether a row's writer had ended by a snapshot. A row has only the low 32 bits of that id, which is
-- taken to be the last such below next_id. So a very old row may seem new, but no new one old.
CREATE OR REPLACE FUNCTION leasehold.is_in(snapshot pg_snapshot, writer xid, next_id bigint) RETURNS boolean
LANGUAGE sql STABLE
AS $$ SELECT pg_visible_in_snapshot(
  greatest(0, next_id - ((next_id - writer::text::bigint) & 4294967295))::text::xid8, snapshot) $$;

CREATE OR REPLACE FUNCTION leasehold.horizon(stored bigint, caller_now_millis bigint, retention_millis bigint)
RETURNS bigint LANGUAGE sql STABLE
AS $$ SELECT greatest(stored, least(caller_now_millis, leasehold.now_millis()) - retention_millis) $$;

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
-- deleted or else 0, the coordinator's generation or else -1, its history, and then the pairs that the
-- database must not lack. "declared" names the settings that may be off.
--
-- It returns the server and a snapshot, which names the transactions that have ended. That is taken
-- before this one has an id, so no id in it can be given out again after a crash.
CREATE OR REPLACE FUNCTION leasehold.enter_3(ticket bigint[], known_lineage uuid, declared text)
RETURNS text LANGUAGE plpgsql
AS $$
DECLARE
  store record;
  coordinator text[];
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
        ' and run sync on its machine, or declare durable-without=%s if this service''s storage makes up for it',
        unsafe) END);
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
  SELECT format, lineage, halted, pg_current_snapshot()::text AS snapshot INTO store FROM leasehold.store
    WHERE only_row AND EXISTS (SELECT FROM leasehold.rows WHERE key = '\xffff');
  coordinator := leasehold.coordinator_note();
  IF store.format >= 4 THEN
    ignored := set_config('leasehold.has_format_4', 'yes', true);
  END IF;
  IF store.lineage IS NULL OR coordinator IS NULL OR store.format >= 4 AND leasehold.emptied_table() IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'A table in the schema leasehold has been '
      'emptied, as an unlogged one is by a crash. Restore the database from a backup.';
  ELSIF known_lineage <> store.lineage THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'The database has been restored or replaced since this process started. Restart it.';
  ELSIF store.halted THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = lost;
  ELSIF ticket[4] >= 0 AND coordinator[1:2]::bigint[] <> ticket[4:5] THEN
    RAISE SQLSTATE 'LH002' USING MESSAGE = 'The database has been given to another coordinator.';
  ELSIF leasehold.lacks(ticket[6:]) THEN
    RAISE SQLSTATE 'LH001' USING MESSAGE = lost;
  END IF;
  -- A commit that was cancelled, or cut short by a restart, is visible before the standby has it.
  -- This row makes even a transaction that only reads write to the log behind all that it saw, and
  -- wait for the standby.
  INSERT INTO leasehold.calls (lane, call) VALUES (ticket[1], ticket[2]) ON CONFLICT DO NOTHING;
  IF ticket[3] > 0 THEN
    DELETE FROM leasehold.calls WHERE lane = ticket[1] AND call >= ticket[3] AND call < ticket[2];
  END IF;
  RETURN leasehold.server() || ' ' || store.snapshot;
END $$;

-- Checks again, since a pooler may give this call to another server, which lacks nothing.
CREATE OR REPLACE PROCEDURE leasehold.halt_3(
  ticket bigint[], known_lineage uuid, INOUT answer boolean) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  answer := NOT pg_is_in_recovery() AND leasehold.lacks(ticket[6:]);
  IF answer THEN
    -- A deposed primary has no standby to wait for, and the caller's batch waits for this.
    SET LOCAL synchronous_commit = local;
    SET LOCAL lock_timeout = '100ms';
    PERFORM set_config('leasehold.entered', 'yes', true);
    UPDATE leasehold.store SET halted = true WHERE only_row AND lineage = known_lineage;
  END IF;
  COMMIT;
END $$;

-- What a process calls each second. It answers the time, the server and a snapshot.
CREATE OR REPLACE PROCEDURE leasehold.heartbeat(
  ticket bigint[], known_lineage uuid, declared text, INOUT answer text) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  answer := leasehold.now_millis() || ' ' || leasehold.enter_3(ticket, known_lineage, declared);
  COMMIT;
END $$;

-- A process looks for a call for a day after it made it, or read it in the anchor. So this deletes only
-- calls that a week of later ones had replaced by two days ago, on both clocks, and none of the anchor's.
CREATE OR REPLACE PROCEDURE leasehold.forget_calls_3(
  ticket bigint[], known_lineage uuid, declared text, caller_now_millis bigint, anchored_lanes bigint[],
  INOUT answer boolean) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  DELETE FROM leasehold.calls WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM leasehold.calls
    WHERE called_at < (
        SELECT max(called_at) - interval '7 days' FROM leasehold.calls
        WHERE called_at < least(now(), to_timestamp(caller_now_millis / 1000.0)) - interval '2 days')
      AND lane <> ALL (anchored_lanes)
    FOR UPDATE SKIP LOCKED));
  answer := true;
  COMMIT;
END $$;
