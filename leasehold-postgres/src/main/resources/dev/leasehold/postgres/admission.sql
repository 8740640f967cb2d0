-- What a process needs to be admitted to one server, and to stay with it.

-- Changes with all that a process checks only when it is admitted.
CREATE OR REPLACE FUNCTION leasehold.situation() RETURNS text LANGUAGE sql STABLE
AS $$ SELECT leasehold.server() || ' ' || current_setting('synchronous_standby_names') $$;

-- Passes a ticket on. A new connection, or a pooler, can lead any call to another server.
CREATE OR REPLACE FUNCTION leasehold.only_in(admitted text, ticket bigint[]) RETURNS bigint[]
LANGUAGE plpgsql
AS $$
BEGIN
  IF admitted <> leasehold.situation() OR current_setting('standard_conforming_strings') = 'off' THEN
    RAISE SQLSTATE 'LH002' USING MESSAGE = 'The server, or one of its settings, has changed.';
  END IF;
  RETURN ticket;
END $$;

-- The standbys, subscribers and archivers of the log that are connected. Only a privileged user is shown a
-- sender's state, and so that an archiver replays nothing. Anyone sees its name and slot, that a logical
-- one has a database, and that a backup is in progress.
CREATE OR REPLACE FUNCTION leasehold.followers()
RETURNS TABLE (pid integer, is_no_standby boolean, slot text, name text) LANGUAGE sql
AS $$
  SELECT r.pid,
         a.datid IS NOT NULL OR r.application_name IN ('pg_receivewal', 'barman_receive_wal')
           OR (r.flush_lsn IS NOT NULL AND r.replay_lsn IS NULL),
         CASE WHEN NOT s.temporary THEN s.slot_name::text ELSE '' END, r.application_name
  FROM pg_stat_replication r JOIN pg_stat_activity a ON a.pid = r.pid
  LEFT JOIN pg_replication_slots s ON s.active_pid = r.pid
  WHERE r.application_name <> 'pg_basebackup' AND (r.state IS NULL OR r.flush_lsn IS NOT NULL)
    AND NOT EXISTS (SELECT FROM pg_stat_progress_basebackup b WHERE b.pid = r.pid)
    AND (s.temporary AND starts_with(s.slot_name, 'pg_basebackup_')) IS NOT TRUE
$$;

-- Answers one line each: whether this server is new to the data, its release, whether it can have a
-- standby, the names of its followers, those that are no standbys, and its situation. Processes of
-- 0.7.0 call this themselves.
CREATE OR REPLACE FUNCTION leasehold.survey() RETURNS text LANGUAGE plpgsql
AS $$
BEGIN
  IF pg_is_in_recovery() THEN
    RAISE read_only_sql_transaction USING MESSAGE = 'This server is a standby.';
  END IF;
  RETURN (SELECT concat_ws(E'\n',
      (SELECT name <> leasehold.server() FROM leasehold.last_server WHERE only_row)::text,
      current_setting('server_version_num'),
      (current_setting('max_wal_senders') <> '0')::text,
      coalesce(string_agg(f.name || E'\t', ''), ''),
      coalesce(string_agg(f.name || E'\t', '') FILTER (WHERE f.is_no_standby), ''),
      leasehold.situation())
    FROM leasehold.followers() f);
END $$;

-- Changes whenever the followers do, and costs little.
CREATE OR REPLACE FUNCTION leasehold.senders() RETURNS text LANGUAGE plpgsql
AS $$
BEGIN
  RETURN (SELECT concat('senders=', string_agg(pid || '/' || (flush_lsn IS NULL), ' ' ORDER BY pid))
          FROM pg_stat_get_wal_senders());
END $$;

-- Puts a line of the senders and a line of the followers before the survey. The senders are read
-- first, so that none is among them that the caller has not been shown.
CREATE OR REPLACE FUNCTION leasehold.survey_2() RETURNS text LANGUAGE plpgsql
AS $$
DECLARE
  senders constant text := leasehold.senders();
BEGIN
  RETURN (SELECT concat_ws(E'\n', senders,
      coalesce(string_agg(concat_ws(' ', pid, is_no_standby::text, slot, name), E'\t'), ''), leasehold.survey())
    FROM leasehold.followers());
END $$;

-- Follows the commit of a call whose answer is passed on. A sender that the caller has not checked may
-- have acknowledged that commit in the standby's place.
CREATE OR REPLACE FUNCTION leasehold.leave(declared text) RETURNS void LANGUAGE plpgsql
AS $$
BEGIN
  IF strpos(declared, 'senders=') > 0 THEN
    IF leasehold.senders() <> ALL (string_to_array(declared, ',')) THEN
      RAISE SQLSTATE 'LH003' USING MESSAGE = 'A standby, a subscriber or a backup has come or gone.';
    END IF;
  END IF;
END $$;

-- A negative number for the address at which this connection has reached the data. No two servers that
-- run have the same, unless it is a loopback address.
CREATE OR REPLACE FUNCTION leasehold.place() RETURNS bigint LANGUAGE sql STABLE
AS $$ SELECT -1 - abs(hashtext(concat_ws(' ', inet_server_addr(), inet_server_port(),
  'leasehold.store'::regclass::oid, current_database()))::bigint) $$;

CREATE OR REPLACE FUNCTION leasehold.is_loopback() RETURNS boolean LANGUAGE sql STABLE
AS $$ SELECT coalesce(inet_server_addr() <<= ANY ('{127.0.0.0/8,::1,::ffff:127.0.0.0/104}'::inet[]), true) $$;

-- A negative number that lasts through an orderly restart, at any address, or else null. It is from the
-- time of the last ANALYZE of last_server, which PostgreSQL writes to disk only when it shuts down. So a
-- crash loses it, and no standby or copy of a running server gets it.
CREATE OR REPLACE FUNCTION leasehold.continuity() RETURNS bigint LANGUAGE plpgsql
AS $$
BEGIN
  RETURN -1 - abs(hashtext(
    extract(epoch FROM pg_stat_get_last_analyze_time('leasehold.last_server'::regclass))::text)::bigint);
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END $$;

-- Answers a continuity from since this server's start, or else null. An earlier one is also in any
-- standby that was cloned while the server was stopped.
CREATE OR REPLACE FUNCTION leasehold.own_continuity() RETURNS bigint LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$
DECLARE
  stamped constant regclass := 'leasehold.last_server';
BEGIN
  IF (pg_stat_get_last_analyze_time(stamped) > pg_postmaster_start_time()) IS NOT TRUE THEN
    ANALYZE (SKIP_LOCKED) leasehold.last_server;
    PERFORM pg_stat_clear_snapshot();
  END IF;
  RETURN CASE WHEN pg_stat_get_last_analyze_time(stamped) > pg_postmaster_start_time()
    THEN leasehold.continuity() END;
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END $$;

-- Notes that a process goes on with this server though it cannot renew the mark, or that it has
-- stopped. The note is in the table calls, so that every copy which is made from now on has it.
CREATE OR REPLACE PROCEDURE leasehold.note_unmarked_use(
  ticket bigint[], known_lineage uuid, declared text, process bigint, goes_on boolean,
  INOUT answer boolean) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_2(ticket, known_lineage, declared);
  DELETE FROM leasehold.calls WHERE lane = process;
  INSERT INTO leasehold.calls (lane, call)
    SELECT DISTINCT process, sign FROM unnest(ARRAY[leasehold.place(), leasehold.own_continuity()]) sign
    WHERE goes_on AND sign IS NOT NULL;
  answer := true;
  COMMIT;
END $$;

-- Whether the server on which notes were made since the mark may be another, and still running. They
-- are all from one server, so one that proves it to be this server or to have stopped is enough.
CREATE OR REPLACE FUNCTION leasehold.is_used_elsewhere(marked_millis bigint) RETURNS boolean LANGUAGE plpgsql
AS $$
DECLARE
  continuity constant bigint := leasehold.continuity();
BEGIN
  RETURN (
    SELECT count(*) > 0 AND bool_or(has_stopped) IS NOT TRUE
      AND NOT CASE WHEN leasehold.is_loopback() THEN bool_and(is_here) ELSE bool_or(is_here) END
    FROM (SELECT bool_or(call = continuity) AS has_stopped, bool_or(call = leasehold.place()) AS is_here
          FROM leasehold.calls WHERE call < 0 AND called_at > to_timestamp(marked_millis / 1000.0)
          GROUP BY lane) notes);
END $$;

-- For a process that has itself waited as await_predecessor does, where no statement_timeout applies.
CREATE OR REPLACE PROCEDURE leasehold.succeed(surveyed text, INOUT answer boolean) LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.only_in(surveyed, NULL), set_config('lock_timeout', '2s', true),
    set_config('leasehold.entered', 'yes', true);
  UPDATE leasehold.last_server SET name = leasehold.server()
    WHERE only_row AND name <> leasehold.server();
  answer := FOUND;
  COMMIT;
END $$;

-- The rows by which a whole table is known. No key has these bytes, and no purge takes them.
IF revision < 4 THEN
  INSERT INTO leasehold.rows (key, epoch, version) VALUES ('\xffff', 0, 0) ON CONFLICT DO NOTHING;
  INSERT INTO leasehold.receipts (issued_millis, key, request, receipt)
    VALUES (9223372036854775807, '\xffff', '', '') ON CONFLICT DO NOTHING;
END IF;
