-- A database of format 1, as pg_dump wrote it. It must never be changed.
SET check_function_bodies = false;

CREATE SCHEMA leasehold;

CREATE PROCEDURE leasehold.after_restore()
    LANGUAGE sql
    AS $$
  UPDATE leasehold.store SET
    lineage = gen_random_uuid(),
    halted = false,
    horizon_millis = greatest(horizon_millis, leasehold.now_millis());
$$;

CREATE PROCEDURE leasehold.commit(IN ticket bigint[], IN known_lineage uuid, IN members bigint[], IN sequences bigint[], IN show_olds bigint[], IN step_commits bigint[], IN keys bytea[], IN epochs bigint[], IN versions bigint[], IN newest_requests bigint[], IN ledgers bytea[], IN new_values bytea[], IN receipt_commits bigint[], IN receipt_keys bytea[], IN receipt_issues bigint[], IN requests bytea[], IN new_receipts bytea[], INOUT answer text)
    LANGUAGE plpgsql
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

CREATE FUNCTION leasehold.enter(ticket bigint[], known_lineage uuid) RETURNS void
    LANGUAGE plpgsql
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

CREATE PROCEDURE leasehold.halt(IN known_lineage uuid, INOUT answer boolean)
    LANGUAGE plpgsql
    AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  UPDATE leasehold.store SET halted = true WHERE only_row AND lineage = known_lineage;
  answer := FOUND;
  COMMIT;
END $$;

CREATE FUNCTION leasehold.is_behind(ticket bigint[]) RETURNS boolean
    LANGUAGE plpgsql STABLE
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

CREATE PROCEDURE leasehold.load(IN ticket bigint[], IN known_lineage uuid, IN max_bytes bigint, IN keys bytea[], IN numbers bigint[], IN requests bytea[], IN claims boolean[], INOUT answer bytea)
    LANGUAGE plpgsql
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

CREATE FUNCTION leasehold.now_millis() RETURNS bigint
    LANGUAGE sql STABLE
    AS $$ SELECT (extract(epoch FROM now()) * 1000)::bigint $$;

CREATE PROCEDURE leasehold.open(IN ticket bigint[], IN known_lineage uuid, IN cluster text, INOUT answer uuid)
    LANGUAGE plpgsql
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

CREATE PROCEDURE leasehold.purge(IN ticket bigint[], IN known_lineage uuid, IN member_now_millis bigint, IN retention_millis bigint, IN max_rows integer, INOUT answer boolean)
    LANGUAGE plpgsql
    AS $$
DECLARE
  horizon bigint;
  dropped bigint;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter(ticket, known_lineage);
  answer := false;
  IF pg_try_advisory_xact_lock(1818583411, 3) THEN
    UPDATE leasehold.store SET horizon_millis = greatest(
        horizon_millis, least(member_now_millis, leasehold.now_millis()) - retention_millis)
      WHERE only_row RETURNING horizon_millis INTO horizon;
    DELETE FROM leasehold.receipts WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM leasehold.receipts WHERE issued_millis <= horizon
      ORDER BY issued_millis LIMIT max_rows));
    GET DIAGNOSTICS dropped = ROW_COUNT;
    answer := dropped = max_rows;
  END IF;
  -- A commit may be waiting for a dropped receipt, and a claim for that commit.
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  IF EXISTS (SELECT FROM leasehold.rows WHERE empty_since_millis <= horizon) THEN
    PERFORM leasehold.enter(ticket, known_lineage);
    IF pg_try_advisory_xact_lock(1818583411, 3) THEN
      PERFORM pg_advisory_xact_lock(1818583411, 2);
      WITH gone AS (
        DELETE FROM leasehold.rows WHERE key = ANY (ARRAY(
          SELECT key FROM leasehold.rows WHERE empty_since_millis <= horizon
          LIMIT max_rows FOR UPDATE SKIP LOCKED))
        RETURNING epoch, version)
      UPDATE leasehold.store SET
        purged_epoch = greatest(purged_epoch, (SELECT max(epoch) FROM gone)),
        purged_version = greatest(purged_version, (SELECT max(version) FROM gone))
      WHERE only_row RETURNING (SELECT count(*) FROM gone) INTO dropped;
      answer := answer OR dropped = max_rows;
    END IF;
  END IF;
  COMMIT;
END $$;

CREATE FUNCTION leasehold.sized(bytes bytea) RETURNS bytea
    LANGUAGE sql IMMUTABLE
    AS $$ SELECT coalesce(int4send(octet_length(bytes)) || bytes, int4send(-1)) $$;

CREATE TABLE leasehold.lanes (
    lane bigint NOT NULL,
    last_call bigint NOT NULL,
    called_at timestamp with time zone DEFAULT now() NOT NULL
)
WITH (fillfactor='10');

CREATE TABLE leasehold.receipts (
    issued_millis bigint NOT NULL,
    key bytea NOT NULL,
    request bytea NOT NULL,
    receipt bytea NOT NULL
)
WITH (autovacuum_vacuum_scale_factor='0.02');

CREATE TABLE leasehold.rows (
    epoch bigint NOT NULL,
    version bigint NOT NULL,
    newest_request_millis bigint DEFAULT 0 NOT NULL,
    commit_member bigint,
    commit_sequence bigint,
    empty_since_millis bigint,
    show_old_millis integer DEFAULT 0 NOT NULL,
    key bytea NOT NULL,
    ledger bytea DEFAULT '\x'::bytea NOT NULL,
    value bytea
)
WITH (fillfactor='70');

CREATE TABLE leasehold.store (
    only_row boolean DEFAULT true NOT NULL,
    format integer DEFAULT 1 NOT NULL,
    cluster_id text,
    lineage uuid DEFAULT gen_random_uuid() NOT NULL,
    halted boolean DEFAULT false NOT NULL,
    horizon_millis bigint DEFAULT 0 NOT NULL,
    purged_epoch bigint DEFAULT 0 NOT NULL,
    purged_version bigint DEFAULT 0 NOT NULL,
    CONSTRAINT store_only_row_check CHECK (only_row)
);

INSERT INTO leasehold.lanes VALUES (-880283904980195295, 1, '2027-01-05 13:39:18.713915+00');
INSERT INTO leasehold.lanes VALUES (-6377707501500559948, 2, '2027-01-05 13:39:18.741013+00');
INSERT INTO leasehold.lanes VALUES (3643617521834976225, 1, '2027-01-05 13:39:18.757499+00');

INSERT INTO leasehold.receipts VALUES (4102444800000, '\x706c6179657273ff616461', '\x80b08fe6b27700056f72646572', '\x80b08fe6b27700056f726465720500010109');

INSERT INTO leasehold.rows VALUES (7, 1, 0, 1, 114, NULL, 50, '\x706c6179657273ff616461', '\x', '\x73776f7264');

INSERT INTO leasehold.store VALUES (true, 1, 'test-cluster', '8dd0293c-55f4-4262-8567-aac0e37e710b', false, 1799069958718, 0, 0);

ALTER TABLE ONLY leasehold.lanes
    ADD CONSTRAINT lanes_pkey PRIMARY KEY (lane);

ALTER TABLE ONLY leasehold.receipts
    ADD CONSTRAINT receipts_pkey PRIMARY KEY (issued_millis, key, request);

ALTER TABLE ONLY leasehold.rows
    ADD CONSTRAINT rows_pkey PRIMARY KEY (key);

ALTER TABLE ONLY leasehold.store
    ADD CONSTRAINT store_pkey PRIMARY KEY (only_row);

CREATE INDEX rows_empty ON leasehold.rows USING btree (empty_since_millis) WHERE (empty_since_millis IS NOT NULL);
