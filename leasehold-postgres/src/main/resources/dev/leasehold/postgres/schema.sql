-- Format 1 of the store's tables, and all that members do to them but purge.sql.
--
-- A member calls one procedure for each batch. The procedure commits before it returns, so no
-- lock is held while the server waits for a member, however slowly that sends or reads.
DO $schema$
BEGIN
COMMIT;
SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
-- Members that start together take turns. The first number is "leas" in ASCII.
PERFORM pg_advisory_xact_lock(1818583411, 1);
IF EXISTS (SELECT FROM pg_tables WHERE schemaname = 'leasehold' AND tablename = 'store') THEN
  COMMIT;
  RETURN;
END IF;
-- IF NOT EXISTS would ask for the right to create a schema even where one has been prepared.
IF NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = 'leasehold') THEN
  CREATE SCHEMA leasehold;
END IF;

CREATE TABLE leasehold.store (
  only_row       boolean PRIMARY KEY DEFAULT true CHECK (only_row),
  format         integer NOT NULL DEFAULT 1,
  cluster_id     text,
  -- Changes with each restore, which shuts out the members that knew the data before it.
  lineage        uuid    NOT NULL DEFAULT gen_random_uuid(),
  -- A member has found that acknowledged writes are gone. Nothing is served until after_restore.
  halted         boolean NOT NULL DEFAULT false,
  horizon_millis bigint  NOT NULL DEFAULT 0,
  -- The highest of any purged row. They stand in for every row that is absent.
  purged_epoch   bigint  NOT NULL DEFAULT 0,
  purged_version bigint  NOT NULL DEFAULT 0
);
INSERT INTO leasehold.store DEFAULT VALUES;

-- The spare room lets a new version stay on its page, so that a commit writes to no index.
CREATE TABLE leasehold.rows (
  epoch                 bigint  NOT NULL,
  version               bigint  NOT NULL,
  newest_request_millis bigint  NOT NULL DEFAULT 0,
  commit_member         bigint,
  commit_sequence       bigint,
  -- Null while the row has a value, and never before its newest request.
  empty_since_millis    bigint,
  show_old_millis       integer NOT NULL DEFAULT 0,
  -- The table's name in UTF-8, the byte FF, and the key in UTF-8.
  key                   bytea   PRIMARY KEY,
  ledger                bytea   NOT NULL DEFAULT '',
  value                 bytea
) WITH (fillfactor = 70);
CREATE INDEX rows_empty ON leasehold.rows (empty_since_millis) WHERE empty_since_millis IS NOT NULL;

CREATE TABLE leasehold.receipts (
  issued_millis bigint,
  key           bytea,
  request       bytea,
  receipt       bytea NOT NULL,
  PRIMARY KEY (issued_millis, key, request)
) WITH (autovacuum_vacuum_scale_factor = 0.02);

-- The newest call on each of the members' connections.
CREATE TABLE leasehold.lanes (
  lane      bigint      PRIMARY KEY,
  last_call bigint      NOT NULL,
  called_at timestamptz NOT NULL DEFAULT now()
) WITH (fillfactor = 10);

CREATE FUNCTION leasehold.now_millis() RETURNS bigint LANGUAGE sql STABLE
AS $$ SELECT (extract(epoch FROM now()) * 1000)::bigint $$;

CREATE FUNCTION leasehold.sized(bytes bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
AS $$ SELECT coalesce(int4send(octet_length(bytes)) || bytes, int4send(-1)) $$;

-- A ticket is a call's lane and number, and then the same pair for the last answer that its member
-- got on each lane. A promoted standby or a backup that lacks one of those is behind.
CREATE FUNCTION leasehold.is_behind(ticket bigint[]) RETURNS boolean LANGUAGE plpgsql STABLE
AS $$
BEGIN
  FOR i IN 3 .. cardinality(ticket) BY 2 LOOP
    IF NOT EXISTS (SELECT FROM leasehold.lanes
                   WHERE lane = ticket[i] AND last_call >= ticket[i + 1]) THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

-- Starts every transaction. A setting can change at any time, so each one checks them.
CREATE FUNCTION leasehold.enter(ticket bigint[], known_lineage uuid) RETURNS void LANGUAGE plpgsql
AS $$
DECLARE
  store leasehold.store;
  lost constant text := 'The database has lost acknowledged writes, as when an asynchronous '
    'standby is promoted. Bring back the copy that has them, or accept the loss: stop every '
    'member, and CALL leasehold.after_restore().';
  unsafe text := CASE
    WHEN current_setting('fsync') = 'off' THEN 'fsync'
    WHEN current_setting('full_page_writes') = 'off' THEN 'full_page_writes'
    WHEN current_setting('synchronous_commit') = 'off'
      OR current_setting('synchronous_commit') IN ('local', 'remote_write')
        AND current_setting('synchronous_standby_names') <> '' THEN 'synchronous_commit'
  END;
BEGIN
  IF unsafe IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'With %s = %s, PostgreSQL can lose acknowledged writes. Set it to on.',
      unsafe, current_setting(unsafe));
  END IF;
  PERFORM
    -- A warning is the only sign of a commit that stopped waiting for its standby.
    set_config('client_min_messages', 'warning', true),
    -- A plan made while a table was small must not scan it once it is large.
    set_config('enable_seqscan', 'off', true),
    set_config('plan_cache_mode', 'force_generic_plan', true),
    set_config('jit', 'off', true),
    set_config('lock_timeout', '2s', true),
    -- A server process that waits for its standby does not notice that its member has hung up.
    -- Resends queue behind it here, so that they do not leave one more such process each.
    pg_advisory_xact_lock(ticket[1]);
  SELECT * INTO store FROM leasehold.store WHERE only_row;
  IF known_lineage <> store.lineage THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'The database has been restored or replaced since this member started. Restart the member.';
  ELSIF store.halted THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = lost;
  ELSIF leasehold.is_behind(ticket) THEN
    RAISE SQLSTATE 'LH001' USING MESSAGE = lost;
  END IF;
  -- A commit that was cancelled, or cut short by a restart, is visible before the standby has it.
  -- This also makes a transaction that only reads write to the log behind all that it saw, and
  -- wait for the standby.
  INSERT INTO leasehold.lanes AS l (lane, last_call) VALUES (ticket[1], ticket[2])
  ON CONFLICT (lane) DO UPDATE SET last_call = greatest(l.last_call, ticket[2]), called_at = now();
END $$;

CREATE PROCEDURE leasehold.halt(known_lineage uuid, INOUT answer boolean)
LANGUAGE plpgsql
AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  UPDATE leasehold.store SET halted = true WHERE only_row AND lineage = known_lineage;
  answer := FOUND;
  COMMIT;
END $$;

CREATE PROCEDURE leasehold.open(
  ticket bigint[], known_lineage uuid, cluster text, INOUT answer uuid) LANGUAGE plpgsql
AS $$
DECLARE
  holder text;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter(ticket, known_lineage);
  IF EXISTS (SELECT FROM pg_class
             WHERE relnamespace = 'leasehold'::regnamespace AND relpersistence = 'u') THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'A table in the schema leasehold is unlogged, so a crash would empty it. Make it logged.';
  END IF;
  DELETE FROM leasehold.lanes WHERE lane = ANY (ARRAY(
    SELECT lane FROM leasehold.lanes WHERE called_at < now() - interval '7 days'
    FOR UPDATE SKIP LOCKED));
  UPDATE leasehold.store SET cluster_id = cluster WHERE only_row AND cluster_id IS NULL;
  SELECT cluster_id, lineage INTO holder, answer FROM leasehold.store WHERE only_row;
  IF holder <> cluster THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'This database holds the data of cluster %s, but this member belongs to cluster %s.',
      holder, cluster);
  END IF;
  COMMIT;
END $$;

-- Runs steps in the order given, and answers for each commit L (landed now), E (landed earlier)
-- or F (failed). A step with no ledger only locks and checks its row: a commit of several keys
-- does that to all of them before it writes any. Every batch takes its locks in the order of its
-- keys, so no two can deadlock.
CREATE PROCEDURE leasehold.commit(
  ticket bigint[], known_lineage uuid,
  members bigint[], sequences bigint[], show_olds bigint[],
  step_commits bigint[], keys bytea[], epochs bigint[], versions bigint[],
  newest_requests bigint[], ledgers bytea[], new_values bytea[],
  receipt_commits bigint[], receipt_keys bytea[], receipt_issues bigint[], requests bytea[],
  new_receipts bytea[],
  INOUT answer text) LANGUAGE plpgsql
AS $$
DECLARE
  outcomes "char"[] := array_fill('L'::"char", ARRAY[cardinality(members)]);
  step record;
  stored record;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter(ticket, known_lineage);
  FOR step IN
    SELECT * FROM unnest(step_commits, keys, epochs, versions, newest_requests, ledgers, new_values)
      AS s(n, key, epoch, version, newest_request, ledger, value)
  LOOP
    IF step.ledger IS NOT NULL THEN
      CONTINUE WHEN outcomes[step.n] <> 'L';
      UPDATE leasehold.rows SET
        version = step.version,
        newest_request_millis = step.newest_request,
        commit_member = members[step.n],
        commit_sequence = sequences[step.n],
        empty_since_millis = CASE WHEN step.value IS NULL
          THEN greatest(leasehold.now_millis(), step.newest_request) END,
        show_old_millis = show_olds[step.n],
        ledger = step.ledger,
        value = step.value
      WHERE key = step.key AND epoch = step.epoch AND version = step.version - 1;
      CONTINUE WHEN FOUND;
    END IF;
    SELECT epoch, version, commit_member, commit_sequence INTO stored
      FROM leasehold.rows WHERE key = step.key FOR NO KEY UPDATE;
    IF stored.commit_member = members[step.n] AND stored.commit_sequence = sequences[step.n] THEN
      outcomes[step.n] := 'E';
    ELSIF outcomes[step.n] = 'L' AND (step.ledger IS NOT NULL OR NOT FOUND
        OR stored.epoch <> step.epoch OR stored.version <> step.version - 1) THEN
      outcomes[step.n] := 'F';
    END IF;
  END LOOP;
  IF cardinality(requests) > 0 THEN
    INSERT INTO leasehold.receipts (issued_millis, key, request, receipt)
      SELECT r.issued, r.key, r.request, r.receipt
      FROM unnest(receipt_commits, receipt_issues, receipt_keys, requests, new_receipts)
        AS r(n, issued, key, request, receipt)
      WHERE outcomes[r.n] = 'L'
      ON CONFLICT DO NOTHING;
  END IF;
  answer := array_to_string(outcomes, '');
  COMMIT;
END $$;

-- Answers claims (with an epoch), look-ups (with a request) and reads (with neither), in the
-- order of their keys. The answer is the horizon and then one part for each, until it holds
-- max_bytes; the member asks for the rest again.
CREATE PROCEDURE leasehold.load(
  ticket bigint[], known_lineage uuid, max_bytes bigint,
  keys bytea[], numbers bigint[], requests bytea[], claims boolean[],
  INOUT answer bytea) LANGUAGE plpgsql
AS $$
DECLARE
  parts bytea[] := '{}';
  part bytea;
  size bigint := 0;
  purged leasehold.store;
  ask record;
  stored leasehold.rows;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter(ticket, known_lineage);
  -- No row is purged between reading the floors and finding that row absent.
  PERFORM pg_advisory_xact_lock_shared(1818583411, 2);
  SELECT * INTO purged FROM leasehold.store WHERE only_row;
  FOR ask IN
    SELECT * FROM unnest(keys, numbers, requests, claims) AS a(key, number, request, is_claim)
  LOOP
    IF ask.request IS NOT NULL THEN
      SELECT receipt INTO part FROM leasehold.receipts
        WHERE issued_millis = ask.number AND key = ask.key AND request = ask.request;
      part := leasehold.sized(part);
    ELSE
      IF NOT ask.is_claim THEN
        SELECT * INTO stored FROM leasehold.rows WHERE key = ask.key;
      ELSIF ask.number > purged.purged_epoch THEN
        INSERT INTO leasehold.rows AS r (key, epoch, version, empty_since_millis)
          VALUES (ask.key, ask.number, purged.purged_version, leasehold.now_millis())
          ON CONFLICT (key) DO UPDATE SET
            epoch = greatest(r.epoch, ask.number),
            empty_since_millis = CASE WHEN r.value IS NULL
              THEN greatest(leasehold.now_millis(), r.empty_since_millis) END
          RETURNING * INTO stored;
      ELSE
        UPDATE leasehold.rows SET epoch = greatest(epoch, ask.number)
          WHERE key = ask.key RETURNING * INTO stored;
      END IF;
      IF ask.is_claim AND stored.epoch IS DISTINCT FROM ask.number THEN
        part := boolsend(false) || int8send(coalesce(stored.epoch, purged.purged_epoch));
      ELSE
        part := boolsend(true)
          || int4send(coalesce(stored.show_old_millis, 0))
          || int8send(coalesce(stored.version, purged.purged_version))
          || int8send(coalesce(stored.newest_request_millis, 0))
          || leasehold.sized(coalesce(stored.ledger, ''))
          || leasehold.sized(stored.value);
      END IF;
    END IF;
    parts := array_append(parts, part);
    size := size + octet_length(part);
    EXIT WHEN size >= max_bytes;
  END LOOP;
  -- Read last, so that it covers every receipt that was found missing.
  SELECT int8send(horizon_millis) || (SELECT string_agg(p, '') FROM unnest(parts) p) INTO answer
    FROM leasehold.store WHERE only_row;
  COMMIT;
END $$;

-- For an operator, after a restore and before any member starts. Requests made until now may have
-- lost their receipts, so the horizon passes them: a retry is answered "unknown", and does not run.
CREATE PROCEDURE leasehold.after_restore() LANGUAGE sql
AS $$
  UPDATE leasehold.store SET
    lineage = gen_random_uuid(),
    halted = false,
    horizon_millis = greatest(horizon_millis, leasehold.now_millis());
$$;

COMMIT;
END $schema$
