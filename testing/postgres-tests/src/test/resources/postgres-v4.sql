-- A database of format 4, as pg_dump wrote it. It must never be changed.
SET check_function_bodies = false;

CREATE SCHEMA leasehold;

CREATE FUNCTION leasehold.add_setting(wanted bytea, first_era bigint, first_keep bigint) RETURNS void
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

CREATE PROCEDURE leasehold.adopt(IN generation integer)
    LANGUAGE plpgsql
    AS $_$
DECLARE
  noted text[];
BEGIN
  PERFORM pg_advisory_xact_lock(1818583411, 16);
  noted := leasehold.coordinator_note();
  IF (generation BETWEEN 2 AND 1024) IS NOT TRUE THEN
    RAISE invalid_parameter_value USING MESSAGE =
      'Give the generation that rebuild-coordinator wrote to the cluster file, which is from 2 to 1024.';
  ELSIF generation <= noted[1]::integer THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'This database has been given to coordinators of generation %s already. If the present ones are '
      'refused, stop them, set generation=%1$s in the cluster file, and run rebuild-coordinator.', noted[1]);
  END IF;
  PERFORM leasehold.set_coordinator_note(
    ARRAY(SELECT word FROM unnest(noted) word WHERE NOT starts_with(word, 'adopt=')) || ('adopt=' || generation));
END $_$;

CREATE PROCEDURE leasehold.after_restore()
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM set_config('leasehold.entered', 'yes', true);
  UPDATE leasehold.store SET
    lineage = gen_random_uuid(),
    halted = false,
    horizon_millis = greatest(horizon_millis, leasehold.now_millis());
  -- The note of the coordinator is as old as the backup.
  PERFORM leasehold.set_coordinator_note(leasehold.coordinator_note() || 'restored'::text);
  PERFORM leasehold.open_round();
END $$;

CREATE FUNCTION leasehold.alter_rows() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  due constant regclass[] := leasehold.unaltered_tables();
  target constant regclass := due[1];
BEGIN
  IF target IS NULL THEN
    PERFORM leasehold.define_entries() WHERE leasehold.has_old_entries();
    RETURN true;
  ELSIF NOT pg_try_advisory_xact_lock(1818583411, 4) THEN
    RETURN false;
  END IF;
  PERFORM leasehold.lock_table(target);
  PERFORM leasehold.guard_table(target);
  IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = target AND attname = 'era' AND attgenerated <> '') THEN
    ALTER TABLE leasehold.rows ALTER era DROP EXPRESSION;
    ALTER TABLE leasehold.rows ALTER era SET DEFAULT 0;
    PERFORM leasehold.write_eras();
  END IF;
  PERFORM leasehold.stop_sampling(target, sampled) FROM unnest(leasehold.sampled_columns(target)) sampled;
  RETURN cardinality(due) = 1 AND NOT leasehold.has_old_entries();
EXCEPTION WHEN lock_not_available OR query_canceled THEN
  RETURN false;
END $$;

CREATE FUNCTION leasehold.as_json(bytes bytea) RETURNS jsonb
    LANGUAGE plpgsql STABLE STRICT SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  bytes := leasehold.without_header(bytes);
  RETURN convert_from(bytes, 'UTF8')::jsonb;
EXCEPTION WHEN data_exception OR program_limit_exceeded OR feature_not_supported THEN
  IF SQLSTATE <> '22P05' AND position('\x5c75'::bytea IN bytes) = 0 THEN
    RETURN NULL;
  END IF;
  BEGIN
    RETURN convert_from(leasehold.json_letters(convert(bytes, 'UTF8', 'UTF8')), 'UTF8')::jsonb;
  EXCEPTION WHEN data_exception OR program_limit_exceeded THEN
    RETURN NULL;
  END;
END $$;

CREATE FUNCTION leasehold.as_text(bytes bytea) RETURNS text
    LANGUAGE plpgsql IMMUTABLE STRICT
    AS $$
DECLARE
  escaped constant text := encode(bytes, 'escape');
BEGIN
  -- Most names are plain ASCII, and so are spared the subtransaction below.
  IF octet_length(escaped) = octet_length(bytes) THEN
    RETURN escaped;
  END IF;
  BEGIN
    RETURN convert_from(bytes, 'UTF8');
  EXCEPTION WHEN data_exception THEN
    RETURN left(escaped, 2600);
  END;
END $$;

CREATE FUNCTION leasehold.begin_format_4() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  -- Whoever adds a setting takes this first, and may then come here.
  PERFORM pg_advisory_xact_lock(1818583411, 6);
  UPDATE leasehold.store SET format = 4 WHERE only_row AND format < 4;
  IF FOUND THEN
    INSERT INTO leasehold.history_tables (name, id) VALUES ('\xff', 0);
    INSERT INTO leasehold.records (version, era, filed_millis, time_millis, table_id, place, procedure_version,
                                   kind, argument_status, key, procedure, undo)
      VALUES (0, 0, 0, 0, 0, 0, 0, 0, 0, '', '', '');
    INSERT INTO leasehold.feed_entries (filed_millis, feed_id, part, place, key, body) VALUES (0, 0, 0, '', '', '');
    INSERT INTO leasehold.feed_round (round, previous) VALUES (leasehold.now_millis() * 1000, 0);
    INSERT INTO leasehold.timer_queue (due_millis, key_position, token, writer, failures, key, name, command, body)
      VALUES (-1, 0, 0, '0', 0, '', '', '', '');
    INSERT INTO leasehold.timer_floors (failing) VALUES (false), (true);
  END IF;
  PERFORM set_config('leasehold.has_format_4', 'yes', true);
END $$;

CREATE FUNCTION leasehold.changes_of(table_name bytea) RETURNS bytea
    LANGUAGE sql IMMUTABLE
    RETURN ('\x6c65617365686f6c642e6368616e6765732f'::bytea || table_name);

CREATE PROCEDURE leasehold.close_round(INOUT bound bigint)
    LANGUAGE plpgsql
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

CREATE PROCEDURE leasehold.commit_3(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN commits bigint[], IN members bigint[], IN sequences bigint[], IN show_olds bigint[], IN keys bytea[], IN epochs bigint[], IN versions bigint[], IN newest_requests bigint[], IN ledgers bytea[], IN new_values bytea[], IN heads bigint[], IN tails bigint[], IN claims boolean[], IN erases boolean[], IN receipt_commits bigint[], IN receipt_keys bytea[], IN receipt_issues bigint[], IN requests bytea[], IN new_receipts bytea[], INOUT answer text)
    LANGUAGE plpgsql
    AS $$
BEGIN
  CALL leasehold.commit_4(ticket, known_lineage, declared, commits, members, sequences, show_olds, keys, epochs,
    versions, newest_requests, ledgers, new_values, heads, tails, claims, erases, receipt_commits, receipt_keys,
    receipt_issues, requests, new_receipts, answer => answer);
END $$;

CREATE PROCEDURE leasehold.commit_4(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN commits bigint[], IN members bigint[], IN sequences bigint[], IN show_olds bigint[], IN keys bytea[], IN epochs bigint[], IN versions bigint[], IN newest_requests bigint[], IN ledgers bytea[], IN new_values bytea[], IN heads bigint[], IN tails bigint[], IN claims boolean[], IN erases boolean[], IN receipt_commits bigint[], IN receipt_keys bytea[], IN receipt_issues bigint[], IN requests bytea[], IN new_receipts bytea[], IN recorded boolean[] DEFAULT NULL::boolean[], IN record_commits bigint[] DEFAULT NULL::bigint[], IN record_tables bytea[] DEFAULT NULL::bytea[], IN record_names bytea[] DEFAULT NULL::bytea[], IN record_versions bigint[] DEFAULT NULL::bigint[], IN record_places bigint[] DEFAULT NULL::bigint[], IN times bigint[] DEFAULT NULL::bigint[], IN kinds bigint[] DEFAULT NULL::bigint[], IN record_requests bytea[] DEFAULT NULL::bytea[], IN procedures bytea[] DEFAULT NULL::bytea[], IN procedure_versions bigint[] DEFAULT NULL::bigint[], IN statuses bigint[] DEFAULT NULL::bigint[], IN arguments bytea[] DEFAULT NULL::bytea[], IN partner_lists bytea[] DEFAULT NULL::bytea[], IN number_lists bytea[] DEFAULT NULL::bytea[], IN undos bytea[] DEFAULT NULL::bytea[], IN with_changes boolean[] DEFAULT NULL::boolean[], IN feeds bytea[] DEFAULT NULL::bytea[], IN first_eras bigint[] DEFAULT NULL::bigint[], IN first_keeps bigint[] DEFAULT NULL::bigint[], IN entry_commits bigint[] DEFAULT NULL::bigint[], IN entry_feeds bigint[] DEFAULT NULL::bigint[], IN entry_parts bigint[] DEFAULT NULL::bigint[], IN entry_keys bytea[] DEFAULT NULL::bytea[], IN entry_versions bigint[] DEFAULT NULL::bigint[], IN entry_times bigint[] DEFAULT NULL::bigint[], IN entry_bodies bytea[] DEFAULT NULL::bytea[], IN required_commits bigint[] DEFAULT NULL::bigint[], IN required_keys bytea[] DEFAULT NULL::bytea[], IN required_names bytea[] DEFAULT NULL::bytea[], IN required_tokens bigint[] DEFAULT NULL::bigint[], IN removed_commits bigint[] DEFAULT NULL::bigint[], IN removed_keys bytea[] DEFAULT NULL::bytea[], IN removed_names bytea[] DEFAULT NULL::bytea[], IN timer_commits bigint[] DEFAULT NULL::bigint[], IN timer_keys bytea[] DEFAULT NULL::bytea[], IN timer_names bytea[] DEFAULT NULL::bytea[], IN timer_tokens bigint[] DEFAULT NULL::bigint[], IN timer_dues bigint[] DEFAULT NULL::bigint[], IN timer_positions bigint[] DEFAULT NULL::bigint[], IN timer_failures bigint[] DEFAULT NULL::bigint[], IN timer_commands bytea[] DEFAULT NULL::bytea[], IN timer_bodies bytea[] DEFAULT NULL::bytea[], INOUT answer text DEFAULT NULL::text)
    LANGUAGE plpgsql
    AS $$
DECLARE
  lowest_epoch constant bigint := leasehold.lowest_epoch(ticket);
  places tid[];
  unfit bigint[];
  earlier bigint[];
BEGIN
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    COMMIT;
    SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  END IF;
  answer := leasehold.enter_3(ticket, known_lineage, declared);
  IF true = ANY (claims) THEN
    PERFORM leasehold.make_rows(keys, epochs, claims);
  END IF;
  SELECT array_agg(r.ctid),
         coalesce(array_agg(w.commit) FILTER (WHERE (
           r.version = w.version - 1 AND (r.epoch = w.epoch OR w.claims AND r.epoch < w.epoch)
           AND w.epoch >= lowest_epoch
           AND coalesce(r.bytes, 0) >= greatest(w.head, w.tail)) IS NOT TRUE), '{}'),
         array_agg(w.commit) FILTER (WHERE r.commit_member = w.member AND r.commit_sequence = w.sequence)
    INTO places, unfit, earlier
    FROM (SELECT unnest(commits), unnest(members), unnest(sequences), unnest(keys), unnest(epochs),
                 unnest(versions), unnest(heads), unnest(tails), unnest(claims))
      AS w(commit, member, sequence, key, epoch, version, head, tail, claims)
    LEFT JOIN LATERAL (
      SELECT ctid, epoch, version, commit_member, commit_sequence, octet_length(value) AS bytes
      FROM leasehold.rows r WHERE key = w.key ORDER BY r.era DESC LIMIT 1 FOR NO KEY UPDATE) r ON true;
  -- The setting needs no lock. A key's next commit is sent after this one has ended, and so finds none older.
  IF leasehold.has_format_4() THEN
    unfit := unfit || ARRAY(
      SELECT w.commit FROM (SELECT unnest(commits), unnest(keys), unnest(recorded), unnest(with_changes), unnest(erases))
          AS w(commit, key, has_records, has_changes, is_erasure),
        (SELECT array_agg(name) FILTER (WHERE NOT leasehold.is_feed(name)) AS histories,
                array_agg(name) FILTER (WHERE leasehold.is_feed(name)) AS open_feeds
         FROM leasehold.history_tables WHERE name < '\xff' AND keep_millis > 0) kept
      WHERE w.has_records IS NOT TRUE AND histories IS NOT NULL
          AND (w.is_erasure OR leasehold.table_of(w.key) = ANY (histories))
        OR w.has_changes IS NOT TRUE AND open_feeds IS NOT NULL
          AND leasehold.changes_of(leasehold.table_of(w.key)) = ANY (open_feeds));
  END IF;
  IF required_commits IS NOT NULL THEN
    unfit := unfit || leasehold.lacking_timers(required_commits, required_keys, required_names, required_tokens);
  END IF;
  IF feeds IS NOT NULL THEN
    PERFORM leasehold.add_setting(feeds[i], first_eras[i], first_keeps[i])
      FROM generate_subscripts(feeds, 1) i WHERE first_keeps[i] > 0;
  END IF;
  IF removed_commits IS NOT NULL THEN
    PERFORM leasehold.remove_timers(unfit, removed_commits, removed_keys, removed_names);
  END IF;
  IF timer_commits IS NOT NULL THEN
    PERFORM leasehold.begin_format_4() WHERE NOT leasehold.has_format_4();
    PERFORM leasehold.put_timers(unfit, timer_commits, timer_keys, timer_names, timer_tokens, timer_dues,
      timer_positions, timer_failures, timer_commands, timer_bodies);
  END IF;
  UPDATE leasehold.rows r SET
    epoch = w.epoch,
    version = w.version,
    era = w.version >> 7,
    newest_request_millis = w.newest_request,
    commit_member = w.member,
    commit_sequence = w.sequence,
    empty_since_millis = CASE WHEN w.value IS NULL
      THEN greatest(leasehold.now_millis(), w.newest_request) END,
    show_old_millis = w.show_old,
    ledger = w.ledger,
    value = CASE WHEN w.head + w.tail = 0 THEN w.value ELSE overlay(r.value PLACING w.value
      FROM w.head::integer + 1 FOR (octet_length(r.value) - w.head - w.tail)::integer) END
  FROM (SELECT unnest(places), unnest(commits), unnest(members), unnest(sequences), unnest(show_olds),
               unnest(epochs), unnest(versions), unnest(newest_requests), unnest(ledgers),
               unnest(new_values), unnest(heads), unnest(tails))
    AS w(place, commit, member, sequence, show_old, epoch, version, newest_request,
         ledger, value, head, tail)
  WHERE r.ctid = w.place AND w.commit <> ALL (unfit);
  IF true = ANY (erases) THEN
    PERFORM leasehold.erase_past(ARRAY(
      SELECT w.key FROM unnest(keys, erases, commits) AS w(key, erases, commit)
      WHERE w.erases AND w.commit <> ALL (unfit)));
  END IF;
  IF cardinality(requests) > 0 THEN
    INSERT INTO leasehold.receipts (issued_millis, key, request, receipt)
      SELECT r.issued, r.key, r.request, r.receipt
      FROM (SELECT unnest(receipt_commits), unnest(receipt_issues), unnest(receipt_keys),
                   unnest(requests), unnest(new_receipts))
        AS r(commit, issued, key, request, receipt)
      WHERE r.commit <> ALL (unfit)
      ON CONFLICT DO NOTHING;
  END IF;
  IF cardinality(undos) > 0 THEN
    INSERT INTO leasehold.records (version, era, filed_millis, time_millis, table_id, place, procedure_version, kind,
                                   argument_status, key, request, procedure, argument, undo, partners, partner_numbers)
      SELECT r.version, t.era,
             greatest((SELECT leasehold.now_millis()), r.time, t.horizon_millis + 1, (
               SELECT filed_millis FROM leasehold.records last
               WHERE key = leasehold.record_key(r.name) AND table_id = t.id AND last.version < r.version
               ORDER BY last.version DESC, last.place DESC LIMIT 1)),
             r.time, t.id, r.place, r.procedure_version, r.kind, r.status, leasehold.record_key(r.name),
             r.request, r.procedure, r.argument, r.undo,
             convert_from(r.partners, 'UTF8')::bytea[], convert_from(r.partner_numbers, 'UTF8')::bigint[]
      FROM (SELECT unnest(record_commits), unnest(record_tables), unnest(record_names), unnest(record_versions),
                   unnest(record_places), unnest(times), unnest(kinds), unnest(record_requests), unnest(procedures),
                   unnest(procedure_versions), unnest(statuses), unnest(arguments), unnest(partner_lists),
                   unnest(number_lists), unnest(undos))
        AS r(commit, table_name, name, version, place, time, kind, request, procedure,
             procedure_version, status, argument, partners, partner_numbers, undo),
        LATERAL (SELECT * FROM leasehold.history_tables WHERE name = r.table_name LIMIT 1) t
      WHERE t.keep_millis > 0 AND r.commit <> ALL (unfit);
  END IF;
  IF cardinality(entry_commits) > 0 THEN
    PERFORM leasehold.file_entries(unfit, feeds, entry_commits, entry_feeds, entry_parts, entry_keys, entry_versions,
      entry_times, entry_bodies);
  END IF;
  answer := concat(array_to_string(unfit, ','), ';', array_to_string(earlier, ','), ';', answer);
  COMMIT;
END $$;

CREATE FUNCTION leasehold.coordinator_note() RETURNS text[]
    LANGUAGE plpgsql
    AS $$
DECLARE
  note text;
BEGIN
  SELECT encode(receipt, 'escape') INTO note FROM leasehold.receipts
    WHERE issued_millis = 9223372036854775807 AND key = '\xffff' AND request = '';
  RETURN string_to_array(CASE note WHEN '' THEN '-1 0' ELSE note END, ' ');
END $$;

CREATE FUNCTION leasehold.define_entries() RETURNS void
    LANGUAGE sql
    AS $_$ SELECT leasehold.replace_entries($view$
  SELECT leasehold.as_text(substring(r.key FOR split.at - 1)) AS table_name,
         leasehold.as_text(substring(r.key FROM split.at + 1)) AS key,
         r.version,
         leasehold.as_json(r.value) AS value,
         leasehold.without_header(r.value) AS bytes
  FROM leasehold.rows r, LATERAL (SELECT position('\xff'::bytea IN r.key) AS at) split
  WHERE r.value IS NOT NULL AND NOT leasehold.has_expired(r.value) $view$) $_$;

CREATE FUNCTION leasehold.emptied_table() RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN CASE
    WHEN NOT EXISTS (SELECT FROM leasehold.history_tables WHERE name = '\xff') THEN 'history_tables'
    WHEN NOT EXISTS (SELECT FROM leasehold.records WHERE key = '' AND table_id = 0) THEN 'records'
    WHEN NOT EXISTS (SELECT FROM leasehold.feed_entries WHERE key = '') THEN 'feed_entries'
    WHEN (SELECT round FROM leasehold.feed_round ORDER BY round DESC LIMIT 1) IS NULL THEN 'feed_round'
    WHEN NOT EXISTS (SELECT FROM leasehold.timer_queue WHERE key = '') THEN 'timer_queue' END;
END $$;

CREATE FUNCTION leasehold.enter_3(ticket bigint[], known_lineage uuid, declared text) RETURNS text
    LANGUAGE plpgsql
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

CREATE PROCEDURE leasehold.erase_arguments(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN max_rows integer, IN max_bytes bigint, IN keys bytea[], IN lives bigint[], INOUT answer integer)
    LANGUAGE plpgsql
    AS $$
DECLARE
  places tid[];
  bytes bigint;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  answer := cardinality(keys);
  IF leasehold.has_format_4() THEN
    PERFORM pg_advisory_xact_lock(1818583411, 5);
    -- The index of partners can be read in no other way.
    SET LOCAL enable_bitmapscan = on;
    FOR i IN 1 .. cardinality(keys) LOOP
      SELECT coalesce(array_agg(ctid), '{}'), coalesce(sum(size), 0) INTO places, bytes FROM (
        SELECT *, sum(size) OVER (ROWS UNBOUNDED PRECEDING) - size AS bytes_before FROM (
          SELECT ctid, octet_length(argument) AS size FROM leasehold.records
          WHERE argument IS NOT NULL AND partners @> ARRAY[keys[i]]
            AND partner_numbers[cardinality(partners) + array_position(partners, keys[i])] <= lives[i]
          LIMIT max_rows) mentions) sized
        WHERE bytes_before < max_bytes;
      UPDATE leasehold.records SET argument = NULL, argument_status = 1 WHERE ctid = ANY (places);
      max_rows := max_rows - cardinality(places);
      max_bytes := max_bytes - bytes;
      IF max_rows <= 0 OR max_bytes <= 0 THEN
        answer := i - 1;
        EXIT;
      END IF;
    END LOOP;
  END IF;
  COMMIT;
END $$;

CREATE FUNCTION leasehold.erase_attached(keys bytea[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  erased bytea;
BEGIN
  PERFORM pg_advisory_xact_lock(1818583411, 5);
  FOREACH erased IN ARRAY keys LOOP
    DELETE FROM leasehold.records WHERE key = leasehold.record_key(leasehold.name_of(erased))
      AND table_id = (SELECT id FROM leasehold.history_tables WHERE name = leasehold.table_of(erased));
    DELETE FROM leasehold.feed_entries WHERE key = erased;
    DELETE FROM leasehold.timer_queue WHERE key = erased;
  END LOOP;
END $$;

CREATE FUNCTION leasehold.erase_past(keys bytea[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  FOR try IN 1 .. 3 LOOP
    BEGIN
      UPDATE leasehold.receipts SET receipt = leasehold.erased(request, receipt)
        WHERE key || '' = ANY (keys);
      PERFORM leasehold.erase_attached(keys) WHERE leasehold.has_format_4();
      RETURN;
    EXCEPTION WHEN query_canceled THEN
      IF try = 3 THEN
        RAISE;
      END IF;
    END;
  END LOOP;
END $$;

CREATE FUNCTION leasehold.erased(request bytea, receipt bytea) RETURNS bytea
    LANGUAGE sql IMMUTABLE
    AS $$ SELECT request || '\x808080808020'::bytea
  || CASE substring(receipt FROM leasehold.fingerprint_end(request, receipt) + 2 FOR 12)
       WHEN '\x00010900c4f1e09b7d52a6e3'::bytea THEN '\x01'::bytea
       ELSE substring(receipt FROM leasehold.fingerprint_end(request, receipt) + 2 FOR 1) END
  || '\x00'::bytea $$;

CREATE PROCEDURE leasehold.expect_timers(IN ticket bigint[], IN known_lineage uuid, IN declared text, INOUT answer boolean)
    LANGUAGE plpgsql
    AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  PERFORM leasehold.begin_format_4() WHERE NOT leasehold.has_format_4();
  answer := true;
  COMMIT;
END $$;

CREATE FUNCTION leasehold.file_entries(unfit bigint[], feeds bytea[], commits bigint[], feed_indexes bigint[], parts bigint[], keys bytea[], versions bigint[], times bigint[], bodies bytea[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  now constant bigint := leasehold.now_millis();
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
    SELECT greatest(now, e.time), ids[e.feed], e.part,
           int8send(eras[e.feed]) || round || int8send(e.version) || int8send(batch | e.n), e.key, e.body
    FROM (SELECT unnest(commits), unnest(feed_indexes), unnest(parts), unnest(keys), unnest(versions),
                 unnest(times), unnest(bodies), generate_subscripts(commits, 1))
      AS e(commit, feed, part, key, version, time, body, n)
    WHERE ids[e.feed] IS NOT NULL AND e.commit <> ALL (unfit);
END $$;

CREATE FUNCTION leasehold.find_receipt(wanted bytea, asked bytea, issued bigint, by_name boolean) RETURNS bytea
    LANGUAGE plpgsql
    AS $$
DECLARE
  found_receipt bytea;
BEGIN
  SELECT receipt INTO found_receipt FROM leasehold.receipts
    WHERE issued_millis = issued AND key = wanted AND request = asked;
  IF found_receipt IS NULL AND by_name THEN
    SELECT receipt INTO found_receipt FROM leasehold.receipts
      WHERE substring(request FROM position('\x00'::bytea IN request)) || key
          = substring(asked FROM position('\x00'::bytea IN asked)) || wanted
      ORDER BY issued_millis + 0 DESC LIMIT 1;
  ELSIF found_receipt IS NULL AND NOT by_name THEN
    SELECT receipt INTO found_receipt FROM leasehold.receipts
      WHERE issued_millis BETWEEN issued - 1000 AND issued + 1000 AND key = wanted
        AND substring(request FROM position('\x00'::bytea IN request))
          = substring(asked FROM position('\x00'::bytea IN asked))
      ORDER BY abs(issued_millis - issued) LIMIT 1;
  END IF;
  RETURN found_receipt;
END $$;

CREATE FUNCTION leasehold.fingerprint_end(request bytea, receipt bytea) RETURNS integer
    LANGUAGE plpgsql IMMUTABLE
    AS $$
DECLARE
  at integer := octet_length(request);
BEGIN
  WHILE get_byte(receipt, at) >= 128 LOOP
    at := at + 1;
  END LOOP;
  RETURN at;
END $$;

CREATE PROCEDURE leasehold.forget_calls_3(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN caller_now_millis bigint, IN anchored_lanes bigint[], INOUT answer boolean)
    LANGUAGE plpgsql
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

CREATE FUNCTION leasehold.guard_table(target regclass) RETURNS void
    LANGUAGE plpgsql
    AS $_$
BEGIN
  EXECUTE format($trigger$
    CREATE OR REPLACE TRIGGER only_by_members BEFORE UPDATE OR DELETE OR TRUNCATE ON %s
    FOR EACH STATEMENT WHEN (current_setting('leasehold.entered', true) IS DISTINCT FROM 'yes')
    EXECUTE FUNCTION leasehold.refuse_change() $trigger$, target);
END $_$;

CREATE PROCEDURE leasehold.halt_3(IN ticket bigint[], IN known_lineage uuid, INOUT answer boolean)
    LANGUAGE plpgsql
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

CREATE FUNCTION leasehold.has_header(value bytea) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    AS $$ SELECT substring(value FOR 12) = '\xffc0a7e25d19b4f6c38e0001'::bytea $$;

CREATE FUNCTION leasehold.now_millis() RETURNS bigint
    LANGUAGE sql STABLE
    AS $$ SELECT (extract(epoch FROM now()) * 1000)::bigint $$;

CREATE FUNCTION leasehold.has_expired(value bytea) RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (leasehold.has_header(value) AND (SUBSTRING(value FROM 13 FOR 8) <= int8send(leasehold.now_millis())));

CREATE FUNCTION leasehold.has_format_4() RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (NOT (current_setting('leasehold.has_format_4'::text, true) IS DISTINCT FROM 'yes'::text));

CREATE FUNCTION leasehold.has_old_entries() RETURNS boolean
    LANGUAGE sql
    SET search_path TO 'pg_catalog'
    SET bytea_output TO 'hex'
    SET quote_all_identifiers TO 'off'
    SET lock_timeout TO '2s'
    AS $_$ SELECT EXISTS (
  SELECT FROM pg_class c JOIN pg_rewrite w ON w.ev_class = c.oid
  -- Only pg_get_viewdef locks the rows, so it comes last.
  WHERE CASE WHEN c.oid = to_regclass('leasehold.entries') AND pg_has_role(c.relowner, 'USAGE')
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND objid = w.oid
      AND refclassid = 'pg_proc'::regclass AND refobjid = 'leasehold.has_expired'::regproc)
  THEN translate(pg_get_viewdef(c.oid), E' \n()', '') = translate($old$
    SELECT leasehold.as_text(SUBSTRING(r.key FROM 1 FOR split.at - 1)) AS table_name,
      leasehold.as_text(SUBSTRING(r.key FROM split.at + 1)) AS key,
      r.version, leasehold.as_json(r.value) AS value, r.value AS bytes
    FROM leasehold.rows r, LATERAL (SELECT POSITION('\xff'::bytea IN r.key) AS at) split
    WHERE r.value IS NOT NULL; $old$, E' \n()', '') END) $_$;

CREATE PROCEDURE leasehold.heartbeat(IN ticket bigint[], IN known_lineage uuid, IN declared text, INOUT answer text)
    LANGUAGE plpgsql
    AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  answer := leasehold.now_millis() || ' ' || leasehold.enter_3(ticket, known_lineage, declared);
  COMMIT;
END $$;

CREATE PROCEDURE leasehold.history_settings(IN ticket bigint[], IN known_lineage uuid, IN declared text, INOUT answer bytea)
    LANGUAGE plpgsql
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

CREATE FUNCTION leasehold.horizon(stored bigint, caller_now_millis bigint, retention_millis bigint) RETURNS bigint
    LANGUAGE sql STABLE
    AS $$ SELECT greatest(stored, least(caller_now_millis, leasehold.now_millis()) - retention_millis) $$;

CREATE FUNCTION leasehold.is_feed(name bytea) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN ((POSITION((leasehold.changes_of('\x'::bytea)) IN (name)) = 1) OR (POSITION(('\x6c65617365686f6c642e6576656e74732f'::bytea) IN (name)) = 1));

CREATE FUNCTION leasehold.is_in(snapshot pg_snapshot, writer xid, next_id bigint) RETURNS boolean
    LANGUAGE sql STABLE
    AS $$ SELECT pg_visible_in_snapshot(
  greatest(0, next_id - ((next_id - writer::text::bigint) & 4294967295))::text::xid8, snapshot) $$;

CREATE FUNCTION leasehold.join_round() RETURNS bigint
    LANGUAGE plpgsql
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

CREATE FUNCTION leasehold.json_letter(letter bytea) RETURNS bytea
    LANGUAGE plpgsql STABLE STRICT
    AS $$
BEGIN
  PERFORM convert_from('"' || letter || '"', 'UTF8')::jsonb;
  RETURN letter;
EXCEPTION WHEN data_exception OR feature_not_supported THEN
  RETURN convert_to(CASE WHEN get_byte(letter, 0) = 92 THEN encode(letter, 'escape')
                         ELSE replace(encode(letter, 'escape'), '\', '\\') END, 'UTF8');
END $$;

CREATE FUNCTION leasehold.json_letters(bytes bytea) RETURNS bytea
    LANGUAGE sql STABLE STRICT
    AS $$
  SELECT string_agg(coalesce(leasehold.json_letter(decode(part[1], 'escape')), decode(part[2], 'escape')),
                    '' ORDER BY n)
  FROM regexp_matches(encode(bytes, 'escape'),
    '(\\\\u[dD][89abAB]\w\w\\\\u[dD][c-fC-F]\w\w|\\\\u[0-9a-fA-F]{4}|\\3\d\d(?:\\2\d\d)+)'
    '|(\\\\\\\\|\\\\|\\\d\d\d|[^\\]+)', 'g') WITH ORDINALITY AS parts(part, n)
$$;

CREATE FUNCTION leasehold.lacking_timers(commits bigint[], keys bytea[], names bytea[], tokens bigint[]) RETURNS bigint[]
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN ARRAY(
    SELECT r.commit FROM (SELECT unnest(commits), unnest(keys), unnest(names), unnest(tokens))
      AS r(commit, key, name, token)
    WHERE r.token IS DISTINCT FROM (
      SELECT t.token FROM leasehold.timer_queue t WHERE t.key = r.key AND t.name = r.name));
END $$;

CREATE FUNCTION leasehold.lacks(answered bigint[]) RETURNS boolean
    LANGUAGE plpgsql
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

CREATE PROCEDURE leasehold.load_3(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN max_bytes bigint, IN caller_now_millis bigint, IN retention_millis bigint, IN old_snapshot text, IN keys bytea[], IN numbers bigint[], IN requests bytea[], IN claims boolean[], INOUT answer bytea)
    LANGUAGE plpgsql
    AS $$
DECLARE
  lowest_epoch constant bigint := leasehold.lowest_epoch(ticket);
  finds_names boolean := false;
  parts bytea;
  seen text;
  earlier pg_snapshot;
  purged leasehold.store;
  places tid[];
  epochs bigint[];
BEGIN
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    COMMIT;
    SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  END IF;
  seen := leasehold.enter_3(ticket, known_lineage, declared);
  IF split_part(old_snapshot, ' ', 1) = split_part(seen, ' ', 1) THEN
    earlier := split_part(old_snapshot, ' ', 2);
  END IF;
  -- So no row is purged between reading the floors and finding that row absent.
  PERFORM leasehold.make_rows(keys, numbers, claims);
  SELECT * INTO purged FROM leasehold.store WHERE only_row;
  IF 0 > ANY (numbers) THEN
    -- While a migration builds the index, only a small table can be searched.
    finds_names := EXISTS (SELECT FROM pg_index
        WHERE indexrelid = to_regclass('leasehold.receipts_name') AND indisvalid)
      OR pg_relation_size('leasehold.receipts') < 1 << 20;
  END IF;
  SELECT string_agg(CASE
           WHEN request IS NOT NULL THEN leasehold.sized(receipt)
           WHEN is_claim AND (epoch <= number AND lowest_epoch <= number) IS NOT TRUE
             THEN boolsend(false) || int8send(greatest(lowest_epoch, coalesce(epoch, purged.purged_epoch)))
           ELSE boolsend(true)
             || boolsend(NOT is_claim AND leasehold.is_in(earlier, writer,
                  (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint)) IS TRUE)
             || leasehold.row_bytes(show_old_millis, coalesce(version, purged.purged_version),
                  newest_request_millis, ledger, value) END, ''),
         array_agg(place) FILTER (WHERE is_claim AND epoch < number AND lowest_epoch <= number),
         array_agg(number) FILTER (WHERE is_claim AND epoch < number AND lowest_epoch <= number)
    INTO parts, places, epochs
    FROM (
      -- A length is known without fetching the value, so what does not fit costs little.
      SELECT *, sum(coalesce(octet_length(ledger), octet_length(receipt), 0) + coalesce(octet_length(value), 0))
        OVER (ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS bytes_before
      FROM (
        SELECT *, CASE WHEN request IS NOT NULL
          THEN leasehold.find_receipt(wanted, request, abs(number),
                                      CASE WHEN number < 0 THEN finds_names END) END AS receipt
        FROM (SELECT unnest(keys), unnest(numbers), unnest(requests), unnest(claims))
          AS a(wanted, number, request, is_claim)) a
      LEFT JOIN LATERAL (
        SELECT * FROM (
          SELECT ctid AS place, xmin AS writer, * FROM leasehold.rows r
          WHERE a.is_claim AND key = a.wanted ORDER BY r.era DESC LIMIT 1 FOR NO KEY UPDATE) claimed
        UNION ALL (
          SELECT ctid, xmin, * FROM leasehold.rows r
          WHERE NOT a.is_claim AND a.request IS NULL AND key = a.wanted ORDER BY r.era DESC LIMIT 1)
      ) r ON true) asks
    WHERE coalesce(bytes_before, 0) < max_bytes;
  IF cardinality(places) > 0 THEN
    UPDATE leasehold.rows r SET
      epoch = c.epoch,
      empty_since_millis = CASE WHEN value IS NULL
        THEN greatest(leasehold.now_millis(), empty_since_millis) END
    FROM (SELECT unnest(places), unnest(epochs)) AS c(place, epoch) WHERE r.ctid = c.place;
  END IF;
  -- Read last, so that it covers every receipt that was found missing.
  SELECT int8send(leasehold.horizon(horizon_millis, caller_now_millis, retention_millis))
      || leasehold.sized(seen::bytea) || parts INTO answer
    FROM leasehold.store WHERE only_row;
  COMMIT;
END $$;

CREATE FUNCTION leasehold.lock_table(target regclass) RETURNS void
    LANGUAGE plpgsql
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  holders text[];
BEGIN
  -- A call ends within a moment. Whatever holds the table for longer, such as a report, may for hours.
  FOR look IN 1 .. 6 LOOP
    holders := ARRAY(
      SELECT virtualtransaction FROM pg_locks
      WHERE relation = target
        -- The build of an index would wait for this transaction, and this for it.
        AND (mode <> 'ShareUpdateExclusiveLock'
          OR EXISTS (SELECT FROM pg_index WHERE indrelid = target AND NOT indisvalid))
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND pid IS DISTINCT FROM pg_backend_pid()
        AND (holders IS NULL OR virtualtransaction = ANY (holders)));
    EXIT WHEN holders = '{}';
    IF look = 6 THEN
      RAISE lock_not_available USING MESSAGE = format('A long transaction is using %s.', target);
    END IF;
    PERFORM pg_sleep(0.1);
  END LOOP;
  -- No call queues behind this wait, which is for a vacuum. Most autovacuums give way after a second.
  EXECUTE format('LOCK %s IN SHARE UPDATE EXCLUSIVE MODE', target);
  SET LOCAL lock_timeout = '250ms';
  EXECUTE format('LOCK %s IN ACCESS EXCLUSIVE MODE', target);
END $$;

CREATE FUNCTION leasehold.lowest_epoch(ticket bigint[]) RETURNS bigint
    LANGUAGE sql IMMUTABLE
    AS $$ SELECT greatest(ticket[4] - 1, 0) << 52 $$;

CREATE FUNCTION leasehold.make_rows(keys bytea[], epochs bigint[], claims boolean[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  absent integer[];
  purged leasehold.store;
  made bytea[];
  first_era bigint;
BEGIN
  PERFORM pg_advisory_xact_lock_shared(1818583411, 2);
  absent := ARRAY(
    SELECT a.n FROM unnest(keys, claims) WITH ORDINALITY AS a(key, claims, n)
    WHERE a.claims
      AND (SELECT true FROM leasehold.rows r WHERE key = a.key ORDER BY r.era DESC LIMIT 1) IS NULL);
  IF cardinality(absent) = 0 THEN
    RETURN;
  END IF;
  SELECT * INTO purged FROM leasehold.store WHERE only_row;
  WITH inserted AS (
    INSERT INTO leasehold.rows AS r (key, epoch, version, empty_since_millis)
      SELECT a.key, a.epoch, purged.purged_version, leasehold.now_millis()
      FROM unnest(keys, epochs) WITH ORDINALITY AS a(key, epoch, n)
      WHERE a.n = ANY (absent) AND a.epoch > purged.purged_epoch
      ON CONFLICT DO NOTHING RETURNING key, r.era)
  SELECT array_agg(key), min(era) INTO made, first_era FROM inserted;
  -- Another process may have made such a row, and written it into its next era, in between.
  IF EXISTS (SELECT FROM unnest(made) m WHERE (
      SELECT true FROM leasehold.rows r WHERE key = m AND r.era > first_era LIMIT 1)) THEN
    RAISE serialization_failure USING MESSAGE = 'Two processes made a row at the same time.';
  END IF;
END $$;

CREATE FUNCTION leasehold.name_of(key bytea) RETURNS bytea
    LANGUAGE sql IMMUTABLE
    RETURN SUBSTRING(key FROM (POSITION(('\xff'::bytea) IN (key)) + 1));

CREATE FUNCTION leasehold.only_in(admitted text, ticket bigint[]) RETURNS bigint[]
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF (SELECT format FROM leasehold.store WHERE only_row) > 3 THEN
    RAISE SQLSTATE 'LH002' USING MESSAGE = 'A table keeps its history, which this release cannot. Upgrade it.';
  END IF;
  RETURN leasehold.only_in_4(admitted, ticket);
END $$;

CREATE FUNCTION leasehold.only_in_4(admitted text, ticket bigint[]) RETURNS bigint[]
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF admitted <> leasehold.situation() OR current_setting('standard_conforming_strings') = 'off' THEN
    RAISE SQLSTATE 'LH002' USING MESSAGE = 'The server, or one of its settings, has changed.';
  END IF;
  RETURN ticket;
END $$;

CREATE PROCEDURE leasehold.open_3(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN cluster text, IN anchored bigint[], INOUT answer text)
    LANGUAGE plpgsql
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

CREATE FUNCTION leasehold.open_round(OUT opened bigint, OUT ended bigint) RETURNS record
    LANGUAGE plpgsql
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET lock_timeout TO '2s'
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

CREATE PROCEDURE leasehold.purge_3(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN caller_now_millis bigint, IN retention_millis bigint, IN from_millis bigint, IN max_rows integer, INOUT answer bigint)
    LANGUAGE plpgsql
    AS $$
DECLARE
  step bigint := greatest(1, least(10000, retention_millis / 8));
  due bigint := (least(caller_now_millis, leasehold.now_millis()) - retention_millis) / step * step;
  gone record;
  has_more boolean := false;
  has_old_rows boolean;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  answer := from_millis;
  IF pg_try_advisory_xact_lock(1818583411, 3) THEN
    answer := due;
    WITH dropped AS (
      DELETE FROM leasehold.receipts WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM leasehold.receipts
        WHERE issued_millis > from_millis AND issued_millis <= due
        ORDER BY issued_millis LIMIT max_rows FOR UPDATE SKIP LOCKED))
      RETURNING issued_millis)
    SELECT count(*) AS count, max(issued_millis) AS newest INTO gone FROM dropped;
    has_more := gone.count = max_rows;
    UPDATE leasehold.store SET horizon_millis = gone.newest
      WHERE only_row AND horizon_millis < gone.newest;
    -- Asked under enter's settings, without which the planner would scan the whole table.
    has_old_rows := EXISTS (SELECT FROM leasehold.rows
      WHERE empty_since_millis > from_millis AND empty_since_millis <= due);
  END IF;
  -- A commit may be waiting for a dropped receipt, and a claim for that commit.
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  IF has_old_rows THEN
    PERFORM leasehold.enter_3(ticket, known_lineage, declared);
    IF pg_try_advisory_xact_lock(1818583411, 3) THEN
      PERFORM pg_advisory_xact_lock(1818583411, 2);
      WITH dropped AS (
        DELETE FROM leasehold.rows WHERE key = ANY (ARRAY(
          SELECT key FROM leasehold.rows
          WHERE empty_since_millis > from_millis AND empty_since_millis <= due
          LIMIT max_rows FOR UPDATE SKIP LOCKED))
        RETURNING epoch, version, newest_request_millis)
      SELECT count(*) AS count, max(epoch) AS epoch, max(version) AS version,
             max(newest_request_millis) AS newest INTO gone FROM dropped;
      UPDATE leasehold.store SET
        purged_epoch = greatest(purged_epoch, gone.epoch),
        purged_version = greatest(purged_version, gone.version),
        horizon_millis = greatest(horizon_millis, gone.newest)
      WHERE only_row AND gone.count > 0;
      has_more := has_more OR gone.count = max_rows;
    ELSE
      answer := from_millis;
    END IF;
  END IF;
  answer := CASE WHEN has_more THEN -1 ELSE answer END;
  COMMIT;
END $$;

CREATE FUNCTION leasehold.purge_feed(feed bytea, due bigint, bound bigint, from_start boolean, INOUT max_rows integer, INOUT max_bytes bigint) RETURNS record
    LANGUAGE plpgsql
    AS $$
DECLARE
  t record;
  marks bytea[];
  entry record;
  start bytea;
  last bytea;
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
      EXIT WHEN max_rows <= 0 OR max_bytes <= 0 OR entry.filed_millis > due AND entry.place > int8send(t.era);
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

CREATE PROCEDURE leasehold.purge_history(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN max_rows integer, IN max_bytes bigint, IN caller_now_millis bigint, IN from_start boolean, INOUT answer boolean)
    LANGUAGE plpgsql
    AS $$
DECLARE
  t record;
  oldest_era bigint;
  step bigint;
  due bigint;
  gone record;
  bound bigint;
BEGIN
  CALL leasehold.close_round(bound);
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  answer := false;
  IF leasehold.has_format_4() AND pg_try_advisory_xact_lock(1818583411, 5)
    AND pg_try_advisory_xact_lock(1818583411, 6)
  THEN
    -- In a fixed order, one table with very much to drop would keep the others' records past their time.
    FOR t IN SELECT * FROM leasehold.history_tables WHERE name < '\xff' ORDER BY random() LOOP
      step := greatest(1, least(10000, t.keep_millis / 8));
      due := (least(caller_now_millis, leasehold.now_millis()) - t.keep_millis) / step * step;
      IF leasehold.is_feed(t.name) THEN
        SELECT * INTO max_rows, max_bytes
          FROM leasehold.purge_feed(t.name, due, bound, from_start, max_rows, max_bytes) AS left_over(count, bytes);
        answer := answer OR max_rows <= 0 OR max_bytes <= 0;
        EXIT WHEN max_rows <= 0 OR max_bytes <= 0;
        CONTINUE;
      ELSIF from_start THEN
        t.purged_era := 0;
        t.purged_millis := 0;
      END IF;
      SELECT era, filed_millis INTO oldest_era, t.purged_millis FROM leasehold.records
        WHERE table_id + 0 = t.id AND (era, filed_millis) >= (t.purged_era, t.purged_millis)
        ORDER BY era, filed_millis LIMIT 1;
      CONTINUE WHEN NOT FOUND;
      due := CASE WHEN oldest_era < t.era THEN 9223372036854775807 ELSE due END;
      SELECT array_agg(ctid) AS places, sum(size) AS bytes, max(filed_millis) AS newest INTO gone FROM (
        SELECT *, sum(size) OVER (ROWS UNBOUNDED PRECEDING) - size AS bytes_before FROM (
          SELECT ctid, filed_millis, leasehold.record_size(undo, argument, partners) AS size
          FROM leasehold.records
          WHERE table_id + 0 = t.id AND era = oldest_era AND filed_millis BETWEEN t.purged_millis AND due
          ORDER BY filed_millis LIMIT max_rows) oldest) sized
        WHERE bytes_before < max_bytes;
      CONTINUE WHEN gone.places IS NULL;
      DELETE FROM leasehold.records WHERE ctid = ANY (gone.places);
      UPDATE leasehold.history_tables SET
        purged_era = oldest_era,
        purged_millis = gone.newest,
        horizon_millis = greatest(horizon_millis, CASE WHEN oldest_era = era THEN gone.newest END)
        WHERE name = t.name;
      max_rows := max_rows - cardinality(gone.places);
      max_bytes := max_bytes - gone.bytes;
      answer := answer OR oldest_era < t.era OR max_rows <= 0 OR max_bytes <= 0;
      EXIT WHEN max_rows <= 0 OR max_bytes <= 0;
    END LOOP;
  END IF;
  COMMIT;
END $$;

CREATE FUNCTION leasehold.put_timers(unfit bigint[], commits bigint[], keys bytea[], names bytea[], tokens bigint[], dues bigint[], positions bigint[], failure_counts bigint[], commands bytea[], bodies bytea[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  INSERT INTO leasehold.timer_queue (due_millis, key_position, token, writer, failures, key, name, command, body)
    SELECT t.due, t.position, t.token, pg_current_xact_id(), t.failures, t.key, t.name, t.command, t.body
    FROM (SELECT unnest(commits), unnest(keys), unnest(names), unnest(tokens), unnest(dues), unnest(positions),
                 unnest(failure_counts), unnest(commands), unnest(bodies))
      AS t(commit, key, name, token, due, position, failures, command, body)
    WHERE t.commit <> ALL (unfit)
    ON CONFLICT (key, name) DO UPDATE SET
      due_millis = excluded.due_millis, token = excluded.token, writer = excluded.writer,
      failures = excluded.failures, command = excluded.command, body = excluded.body;
END $$;

CREATE PROCEDURE leasehold.read_feed(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN max_bytes bigint, IN page_bytes bigint, IN feeds bytea[], IN first_eras bigint[], IN parts bigint[], IN cursors bytea[], IN limits bigint[], INOUT answer bytea)
    LANGUAGE plpgsql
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

CREATE PROCEDURE leasehold.read_history(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN max_bytes bigint, IN page_bytes bigint, IN caller_now_millis bigint, IN retention_millis bigint, IN old_snapshot text, IN keys bytea[], IN before_versions bigint[], IN before_places bigint[], IN limits bigint[], IN with_rows boolean[], INOUT answer bytea)
    LANGUAGE plpgsql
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

CREATE FUNCTION leasehold.read_old_3(known_lineage uuid, caller_now_millis bigint, retention_millis bigint, old_snapshot text, max_row_bytes integer, keys bytea[]) RETURNS bytea
    LANGUAGE plpgsql STABLE
    SET lock_timeout TO '2s'
    AS $$
BEGIN
  IF (SELECT format FROM leasehold.store WHERE only_row) <= 3 THEN
    RETURN leasehold.read_old_4(known_lineage, caller_now_millis, retention_millis, old_snapshot, max_row_bytes, keys);
  END IF;
  RETURN '';
END $$;

CREATE FUNCTION leasehold.read_old_4(known_lineage uuid, caller_now_millis bigint, retention_millis bigint, old_snapshot text, max_row_bytes integer, keys bytea[]) RETURNS bytea
    LANGUAGE plpgsql STABLE
    SET search_path TO 'leasehold'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET plan_cache_mode TO 'force_generic_plan'
    SET jit TO 'off'
    SET lock_timeout TO '2s'
    SET standard_conforming_strings TO 'on'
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
            ELSE '\x00'::bytea END
          FROM leasehold.rows r WHERE key = wanted ORDER BY r.era DESC LIMIT 1),
        -- An absent key's version is the last purge's, which must be durable too.
        CASE WHEN leasehold.is_in(earlier, s.xmin, next_id)
          THEN '\x0100000000'::bytea || int8send(s.purged_version)
            || '\x000000000000000000000000ffffffff'::bytea
          ELSE '\x00'::bytea END), '')
      FROM unnest(keys) wanted)
    FROM leasehold.store s WHERE only_row AND lineage = known_lineage AND NOT halted
      AND EXISTS (SELECT FROM leasehold.rows WHERE key = '\xffff')
      AND (SELECT relfilenode = pg_relation_filenode(oid) FROM pg_class
           WHERE oid = 'leasehold.rows'::regclass)), '');
END $$;

CREATE PROCEDURE leasehold.read_timers(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN max_bytes bigint, IN page_bytes bigint, IN limits bigint[], IN keys bytea[], IN queues boolean[], IN from_positions bigint[], IN to_positions bigint[], IN untils bigint[], IN after_dues bigint[], IN after_positions bigint[], IN after_keys bytea[], IN after_names bytea[], INOUT answer bytea)
    LANGUAGE plpgsql
    AS $$
DECLARE
  seen text;
  floors bigint[] := '{}';
  queue integer;
  page bytea;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  seen := leasehold.enter_3(ticket, known_lineage, declared);
  answer := '';
  FOR i IN 1 .. cardinality(limits) LOOP
    IF keys[i] IS NULL THEN
      queue := queues[i]::integer;
      floors[queue] := coalesce(floors[queue], leasehold.timer_floor(queues[i], seen));
      IF floors[queue] > after_dues[i] THEN
        after_dues[i] := floors[queue];
        after_positions[i] := from_positions[i];
        after_keys[i] := '';
        after_names[i] := '';
      END IF;
    END IF;
    SELECT boolsend(bool_or(NOT fits) IS TRUE) || int4send(count(*) FILTER (WHERE fits)::integer)
        || coalesce(string_agg(leasehold.sized(key) || leasehold.sized(name) || int8send(token)
             || int8send(due_millis) || int4send(failures) || leasehold.sized(command) || leasehold.sized(body), '')
           FILTER (WHERE fits), '')
      INTO page
      FROM (
        SELECT *, count(*) OVER earlier < limits[i]
          AND coalesce(sum(octet_length(key) + octet_length(name) + octet_length(body)) OVER earlier, 0)
            < page_bytes AS fits
        FROM (
          (SELECT * FROM leasehold.timer_queue
           WHERE key = keys[i] AND name >= coalesce(after_names[i] || '\x00'::bytea, '')
           ORDER BY name LIMIT limits[i] + 1)
          UNION ALL
          (SELECT * FROM leasehold.timer_queue
           WHERE keys[i] IS NULL AND (failures > 0) = queues[i]
             AND (due_millis, key_position, key || '', name || '')
               > (after_dues[i], after_positions[i], after_keys[i], after_names[i])
             AND due_millis <= untils[i] AND key_position >= from_positions[i] AND key_position < to_positions[i]
           ORDER BY due_millis, key_position, key || '', name || '' LIMIT limits[i] + 1)) either
        WINDOW earlier AS (ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)) shown;
    answer := answer || page;
    EXIT WHEN octet_length(answer) >= max_bytes;
  END LOOP;
  COMMIT;
END $$;

CREATE FUNCTION leasehold.record_key(name bytea) RETURNS text
    LANGUAGE sql IMMUTABLE
    RETURN CASE WHEN (octet_length(encode(name, 'escape'::text)) = octet_length(name)) THEN encode(name, 'escape'::text) ELSE ('\x'::text || encode(name, 'hex'::text)) END;

CREATE FUNCTION leasehold.record_size(undo bytea, argument bytea, partners bytea[]) RETURNS integer
    LANGUAGE sql STABLE
    RETURN (((64 + octet_length(undo)) + COALESCE(octet_length(argument), 0)) + COALESCE(octet_length(array_send(partners)), 0));

CREATE FUNCTION leasehold.refuse_change() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE object_not_in_prerequisite_state USING MESSAGE =
    'Members cache these rows, and would not notice this change. Make it through a member.';
END $$;

CREATE FUNCTION leasehold.remove_timers(unfit bigint[], commits bigint[], keys bytea[], names bytea[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  DELETE FROM leasehold.timer_queue WHERE ctid = ANY (ARRAY(
    SELECT (SELECT t.ctid FROM leasehold.timer_queue t WHERE t.key = r.key AND t.name = r.name)
    FROM (SELECT unnest(commits), unnest(keys), unnest(names)) AS r(commit, key, name)
    WHERE r.commit <> ALL (unfit)));
END $$;

CREATE FUNCTION leasehold.replace_entries(query text) RETURNS void
    LANGUAGE plpgsql
    SET lock_timeout TO '250ms'
    AS $$
BEGIN
  EXECUTE concat('CREATE OR REPLACE VIEW leasehold.entries ',
    (SELECT 'WITH (' || array_to_string(reloptions, ', ') || ')' FROM pg_class
     WHERE oid = to_regclass('leasehold.entries')), ' AS ', query);
END $$;

CREATE FUNCTION leasehold.request_name(request bytea) RETURNS bytea
    LANGUAGE sql IMMUTABLE
    RETURN decode("substring"(encode(request, 'hex'::text), '^(?:[89a-f].)*[0-7].00(?:[89a-f].)*[0-7].(.*)$'::text), 'hex'::text);

CREATE FUNCTION leasehold.revision() RETURNS integer
    LANGUAGE sql
    AS $$SELECT 10$$;

CREATE FUNCTION leasehold.round_lock(round bigint) RETURNS integer
    LANGUAGE sql IMMUTABLE
    RETURN ((round & (2147483647)::bigint))::integer;

CREATE FUNCTION leasehold.row_bytes(show_old_millis integer, version bigint, newest_request_millis bigint, ledger bytea, value bytea) RETURNS bytea
    LANGUAGE sql IMMUTABLE
    AS $$ SELECT int4send(coalesce(show_old_millis, 0)) || int8send(version)
  || int8send(coalesce(newest_request_millis, 0)) || leasehold.sized(coalesce(ledger, '')) || leasehold.sized(value) $$;

CREATE FUNCTION leasehold.sampled_columns(target regclass) RETURNS name[]
    LANGUAGE sql
    AS $$ SELECT ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = target
                   AND attname IN ('value', 'ledger', 'receipt') AND attstattarget IS DISTINCT FROM 0) $$;

CREATE PROCEDURE leasehold.scan_3(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN lowest bytea, IN above bytea, IN max_rows integer, IN max_bytes integer, IN with_values boolean, INOUT answer bytea)
    LANGUAGE plpgsql
    AS $$
DECLARE
  parts bytea[] := '{}';
  size bigint := 0;
  looked_at integer := 0;
  last_key bytea;
  stored record;
  last_block bigint;
  is_full boolean := false;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  last_block := pg_stat_get_xact_blocks_fetched('leasehold.rows'::regclass) + 5000;
  FOR stored IN
    SELECT * FROM leasehold.rows WHERE key >= lowest AND key < above ORDER BY key LIMIT max_rows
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

CREATE FUNCTION leasehold.server() RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN (SELECT concat_ws('/', extract(epoch FROM pg_postmaster_start_time()), 'leasehold.store'::regclass::oid, oid)
          FROM pg_database WHERE datname = current_database());
END $$;

CREATE FUNCTION leasehold.set_coordinator_note(words text[]) RETURNS void
    LANGUAGE sql
    AS $$
  SELECT set_config('leasehold.entered', 'yes', true);
  UPDATE leasehold.receipts SET receipt = decode(array_to_string(words, ' '), 'escape')
    WHERE issued_millis = 9223372036854775807 AND key = '\xffff' AND request = '';
$$;

CREATE PROCEDURE leasehold.set_history(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN wanted bytea, IN new_revision bigint, IN new_era bigint, IN keep bigint, IN since bigint, INOUT answer bytea)
    LANGUAGE plpgsql
    AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  -- The purge holds this too, so none goes on by a shorter time once a longer one has been confirmed.
  PERFORM pg_advisory_xact_lock(1818583411, 6);
  -- A member first sends no setting at all, to see that it could. That must shut no old release out.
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

CREATE FUNCTION leasehold.setting_bytes(revision bigint, era bigint, keep bigint, since bigint) RETURNS bytea
    LANGUAGE sql IMMUTABLE
    RETURN COALESCE((((int8send(revision) || int8send(era)) || int8send(keep)) || int8send(since)), decode(repeat('00'::text, 32), 'hex'::text));

CREATE FUNCTION leasehold.situation() RETURNS text
    LANGUAGE sql STABLE
    AS $$ SELECT leasehold.server() || ' ' || current_setting('synchronous_standby_names') $$;

CREATE FUNCTION leasehold.sized(bytes bytea) RETURNS bytea
    LANGUAGE sql IMMUTABLE
    AS $$ SELECT coalesce(int4send(octet_length(bytes)) || bytes, int4send(-1)) $$;

CREATE FUNCTION leasehold.standby_has(asked bigint[], declared text DEFAULT ''::text) RETURNS text
    LANGUAGE plpgsql
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET plan_cache_mode TO 'force_generic_plan'
    SET jit TO 'off'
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

CREATE FUNCTION leasehold.stop_sampling(target regclass, sampled name) RETURNS void
    LANGUAGE plpgsql
    SET lock_timeout TO '250ms'
    AS $_$
DECLARE
  entries text;
BEGIN
  BEGIN
    IF sampled = 'value' AND to_regclass('leasehold.entries') IS NOT NULL THEN
      entries := pg_get_viewdef('leasehold.entries');
      PERFORM leasehold.replace_entries($empty$
        SELECT '' AS table_name, '' AS key, 0::bigint AS version, NULL::jsonb AS value, ''::bytea AS bytes $empty$);
    END IF;
    EXECUTE format('ALTER TABLE %s ALTER %I TYPE bytea', target, sampled);
    IF entries IS NOT NULL THEN
      PERFORM leasehold.replace_entries(entries);
    END IF;
  EXCEPTION WHEN feature_not_supported OR insufficient_privilege OR invalid_table_definition THEN
    RAISE WARNING 'pg_stats keeps its old samples of %.%: %. Drop what uses that column, and run: '
      'ALTER TABLE % ALTER % SET STATISTICS -1. The next start then drops them.',
      target, sampled, SQLERRM, target, sampled;
  END;
  EXECUTE format('ALTER TABLE %s ALTER %I SET STATISTICS 0', target, sampled);
END $_$;

CREATE FUNCTION leasehold.table_of(key bytea) RETURNS bytea
    LANGUAGE sql IMMUTABLE
    RETURN SUBSTRING(key FROM 1 FOR (POSITION(('\xff'::bytea) IN (key)) - 1));

CREATE PROCEDURE leasehold.take_coordinator(IN ticket bigint[], IN known_lineage uuid, IN declared text, IN generation integer, IN history bigint, IN is_anchored boolean, INOUT answer boolean)
    LANGUAGE plpgsql
    AS $_$
DECLARE
  own constant text[] := ARRAY[generation::text, history::text];
  noted text[];
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_3(ticket, known_lineage, declared);
  noted := leasehold.coordinator_note();
  answer := noted[1:2] <> own OR 'restored' = ANY (noted);
  -- A note that stands takes no lock, whose holder may be waiting for the standby.
  IF answer THEN
    PERFORM pg_advisory_xact_lock(1818583411, 16);
    noted := leasehold.coordinator_note();
    IF generation > noted[1]::integer THEN
      IF NOT (generation <= 1 OR is_anchored OR 'adopt=' || generation = ANY (noted)) THEN
        RAISE SQLSTATE 'LH002' USING MESSAGE = format(
          'The coordinator has been rebuilt, and cannot tell the cluster''s database from a copy. '
          'Run CALL leasehold.adopt(%s) in the right one.', generation);
      END IF;
    -- Before 0.8.0 a history could change within a generation, so a backup's note may have an earlier one.
    ELSIF noted[1:2] <> own AND NOT (noted[1] = own[1] AND is_anchored AND 'restored' = ANY (noted)) THEN
      RAISE object_not_in_prerequisite_state USING MESSAGE = format(
        'This database serves coordinators of generation %s, but this process has reached others, of '
        'generation %s. If those have been replaced, stop them, and give this process the present ones. If '
        'they are to take over, stop all coordinators, set generation=%1$s in the cluster file, and run '
        'rebuild-coordinator.', noted[1], generation);
    END IF;
    PERFORM leasehold.set_coordinator_note(own);
  END IF;
  COMMIT;
END $_$;

CREATE FUNCTION leasehold.timer_floor(queue boolean, now_seen text) RETURNS bigint
    LANGUAGE plpgsql
    AS $$
DECLARE
  -- With more new timers than this, starting from the head is likely to be quicker.
  most constant integer := 200000;
  may_note constant boolean := pg_try_advisory_xact_lock(1818583411, 17 + queue::integer);
  next_id constant xid8 := pg_snapshot_xmax(split_part(now_seen, ' ', 2)::pg_snapshot);
  noted record;
  earlier pg_snapshot;
  lowest bigint := 0;
BEGIN
  SELECT * INTO noted FROM leasehold.timer_floors WHERE failing = queue ORDER BY turn DESC LIMIT 1;
  IF split_part(noted.seen, ' ', 1) = split_part(now_seen, ' ', 1) THEN
    earlier := split_part(noted.seen, ' ', 2);
    SELECT CASE WHEN count(*) = most THEN 0
                ELSE least(noted.floor_millis, min(due_millis) FILTER (WHERE (failures > 0) = queue)) END
      INTO lowest
      FROM (SELECT due_millis, failures FROM leasehold.timer_queue
            WHERE writer >= pg_snapshot_xmax(earlier) AND writer < next_id
            UNION ALL
            SELECT due_millis, failures FROM leasehold.timer_queue
            WHERE writer = ANY (ARRAY(SELECT pg_snapshot_xip(earlier)))
            LIMIT most) put;
  END IF;
  lowest := coalesce((SELECT due_millis FROM leasehold.timer_queue
                      WHERE (failures > 0) = queue AND due_millis >= lowest ORDER BY due_millis LIMIT 1),
                     9223372036854775807);
  -- A note that stands is still renewed now and then, so that few timers have been put since.
  IF may_note AND (lowest <> noted.floor_millis OR earlier IS NULL
      OR next_id::text::bigint - pg_snapshot_xmax(earlier)::text::bigint > 100) THEN
    UPDATE leasehold.timer_floors SET turn = turn + 1, floor_millis = lowest, seen = now_seen
      WHERE failing = queue AND turn = noted.turn;
  END IF;
  RETURN lowest;
END $$;

CREATE FUNCTION leasehold.unaltered_tables() RETURNS regclass[]
    LANGUAGE sql
    AS $$ SELECT ARRAY(
  SELECT c.oid::regclass FROM unnest('{rows,receipts,store,calls,last_server}'::name[])
    WITH ORDINALITY AS t(name, n)
  JOIN pg_class c ON c.relname = t.name AND c.relnamespace = 'leasehold'::regnamespace
  WHERE pg_has_role(c.relowner, 'USAGE') AND (
    NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'only_by_members')
    OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'era' AND attgenerated <> '')
    OR leasehold.sampled_columns(c.oid) <> '{}')
  ORDER BY n) $$;

CREATE FUNCTION leasehold.without_header(value bytea) RETURNS bytea
    LANGUAGE sql IMMUTABLE
    RETURN CASE WHEN leasehold.has_header(value) THEN SUBSTRING(value FROM 21) ELSE value END;

CREATE FUNCTION leasehold.write_eras() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_attribute
             WHERE attrelid = 'leasehold.rows'::regclass AND attname = 'era' AND attgenerated = '') THEN
    EXECUTE replace(pg_get_functiondef('leasehold.commit_4'::regproc),
      '-- The function write_eras sets the era here.', 'era = w.version >> 7,');
  END IF;
END $$;

CREATE TABLE leasehold.calls (
    lane bigint NOT NULL,
    call bigint NOT NULL,
    called_at timestamp with time zone DEFAULT now() NOT NULL
);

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
    value bytea,
    era bigint DEFAULT 0 NOT NULL
)
WITH (fillfactor='70');
ALTER TABLE ONLY leasehold.rows ALTER COLUMN ledger SET STATISTICS 0;
ALTER TABLE ONLY leasehold.rows ALTER COLUMN value SET STATISTICS 0;

CREATE VIEW leasehold.entries AS
 SELECT leasehold.as_text(SUBSTRING(r.key FROM 1 FOR (split.at - 1))) AS table_name,
    leasehold.as_text(SUBSTRING(r.key FROM (split.at + 1))) AS key,
    r.version,
    leasehold.as_json(r.value) AS value,
    leasehold.without_header(r.value) AS bytes
   FROM leasehold.rows r,
    LATERAL ( SELECT POSITION(('\xff'::bytea) IN (r.key)) AS at) split
  WHERE ((r.value IS NOT NULL) AND (NOT leasehold.has_expired(r.value)));

CREATE TABLE leasehold.feed_entries (
    filed_millis bigint NOT NULL,
    feed_id integer NOT NULL,
    part smallint NOT NULL,
    place bytea NOT NULL,
    key bytea NOT NULL,
    body bytea NOT NULL
)
WITH (autovacuum_vacuum_scale_factor='0.02');
ALTER TABLE ONLY leasehold.feed_entries ALTER COLUMN body SET STATISTICS 0;

CREATE TABLE leasehold.feed_round (
    round bigint NOT NULL,
    previous bigint NOT NULL
);

CREATE TABLE leasehold.history_tables (
    name bytea NOT NULL,
    id integer NOT NULL,
    revision bigint DEFAULT 0 NOT NULL,
    era bigint DEFAULT 0 NOT NULL,
    keep_millis bigint DEFAULT 0 NOT NULL,
    since_millis bigint DEFAULT 0 NOT NULL,
    horizon_millis bigint DEFAULT 0 NOT NULL,
    purged_era bigint DEFAULT 0 NOT NULL,
    purged_millis bigint DEFAULT 0 NOT NULL,
    dropped bytea[] DEFAULT '{}'::bytea[] NOT NULL
);

CREATE TABLE leasehold.records (
    version bigint NOT NULL,
    era bigint NOT NULL,
    filed_millis bigint NOT NULL,
    time_millis bigint NOT NULL,
    table_id integer NOT NULL,
    place integer NOT NULL,
    procedure_version integer NOT NULL,
    kind smallint NOT NULL,
    argument_status smallint NOT NULL,
    key text NOT NULL COLLATE pg_catalog."C",
    request bytea,
    procedure bytea NOT NULL,
    argument bytea,
    undo bytea NOT NULL,
    partners bytea[],
    partner_numbers bigint[]
)
WITH (autovacuum_vacuum_scale_factor='0.02');
ALTER TABLE ONLY leasehold.records ALTER COLUMN request SET STATISTICS 0;
ALTER TABLE ONLY leasehold.records ALTER COLUMN argument SET STATISTICS 0;
ALTER TABLE ONLY leasehold.records ALTER COLUMN undo SET STATISTICS 0;
ALTER TABLE ONLY leasehold.records ALTER COLUMN partners SET STATISTICS 0;

CREATE VIEW leasehold.history AS
 SELECT leasehold.as_text(t.name) AS table_name,
    r.name AS key,
    r.version,
    r.place AS index,
    to_timestamp((((r.time_millis)::numeric / 1000.0))::double precision) AS "time",
    ('{put,delete,compare_and_set,update,procedure,expire,erase,restore}'::text[])[(r.kind + 1)] AS kind,
    leasehold.as_text(leasehold.request_name(r.request)) AS request,
    leasehold.as_text(NULLIF(r.procedure, '\x'::bytea)) AS procedure,
    r.procedure_version,
    leasehold.as_json(r.argument) AS argument,
    r.argument AS argument_bytes,
    ('{kept,erased,too_large}'::text[])[(r.argument_status + 1)] AS argument_status,
    ARRAY( SELECT ((leasehold.as_text(leasehold.table_of(p.p)) || '/'::text) || leasehold.as_text(leasehold.name_of(p.p)))
           FROM unnest(r.partners) p(p)) AS partners,
    COALESCE(r.partner_numbers[:cardinality(r.partners)], '{}'::bigint[]) AS partner_versions
   FROM (leasehold.history_tables t
     JOIN ( SELECT records.key AS name,
            records.version,
            records.era,
            records.filed_millis,
            records.time_millis,
            records.table_id,
            records.place,
            records.procedure_version,
            records.kind,
            records.argument_status,
            records.key,
            records.request,
            records.procedure,
            records.argument,
            records.undo,
            records.partners,
            records.partner_numbers
           FROM leasehold.records
          WHERE (ascii(records.key) <> 92)
        UNION ALL
         SELECT (leasehold.as_text(decode(substr(records.key, 3), 'hex'::text)) COLLATE "C") AS as_text,
            records.version,
            records.era,
            records.filed_millis,
            records.time_millis,
            records.table_id,
            records.place,
            records.procedure_version,
            records.kind,
            records.argument_status,
            records.key,
            records.request,
            records.procedure,
            records.argument,
            records.undo,
            records.partners,
            records.partner_numbers
           FROM leasehold.records
          WHERE (ascii(records.key) = 92)) r ON (((r.table_id = t.id) AND (t.keep_millis > 0) AND (r.era = t.era) AND (r.filed_millis > t.horizon_millis))));

CREATE TABLE leasehold.last_server (
    only_row boolean DEFAULT true NOT NULL,
    name text NOT NULL,
    CONSTRAINT last_server_only_row_check CHECK (only_row)
);

CREATE TABLE leasehold.receipts (
    issued_millis bigint NOT NULL,
    key bytea NOT NULL,
    request bytea NOT NULL,
    receipt bytea NOT NULL
)
WITH (autovacuum_vacuum_scale_factor='0.02');
ALTER TABLE ONLY leasehold.receipts ALTER COLUMN receipt SET STATISTICS 0;

CREATE TABLE leasehold.store (
    only_row boolean DEFAULT true NOT NULL,
    format integer DEFAULT 3 NOT NULL,
    cluster_id text,
    lineage uuid DEFAULT gen_random_uuid() NOT NULL,
    halted boolean DEFAULT false NOT NULL,
    horizon_millis bigint DEFAULT 0 NOT NULL,
    purged_epoch bigint DEFAULT 0 NOT NULL,
    purged_version bigint DEFAULT 0 NOT NULL,
    CONSTRAINT store_only_row_check CHECK (only_row)
);

CREATE TABLE leasehold.timer_floors (
    failing boolean NOT NULL,
    turn bigint DEFAULT 0 NOT NULL,
    floor_millis bigint DEFAULT 0 NOT NULL,
    seen text DEFAULT ''::text NOT NULL
);

CREATE TABLE leasehold.timer_queue (
    due_millis bigint NOT NULL,
    key_position bigint NOT NULL,
    token bigint NOT NULL,
    writer xid8 NOT NULL,
    failures integer NOT NULL,
    key bytea NOT NULL,
    name bytea NOT NULL,
    command bytea NOT NULL,
    body bytea NOT NULL
)
WITH (autovacuum_vacuum_scale_factor='0.02');
ALTER TABLE ONLY leasehold.timer_queue ALTER COLUMN body SET STATISTICS 0;

CREATE VIEW leasehold.timers AS
 SELECT leasehold.as_text(leasehold.table_of(timer_queue.key)) AS table_name,
    leasehold.as_text(leasehold.name_of(timer_queue.key)) AS key,
    leasehold.as_text(timer_queue.name) AS name,
        CASE
            WHEN ((timer_queue.due_millis)::numeric < '9000000000000000'::numeric) THEN to_timestamp((((timer_queue.due_millis)::numeric / 1000.0))::double precision)
            ELSE 'infinity'::timestamp with time zone
        END AS due,
    leasehold.as_text(timer_queue.command) AS command,
    timer_queue.failures
   FROM leasehold.timer_queue,
    ( VALUES (1)) one
  WHERE (timer_queue.due_millis >= 0);

INSERT INTO leasehold.calls VALUES (7800762056819476239, 1, '2027-01-08 22:42:10.445307+00');
INSERT INTO leasehold.calls VALUES (7800762056819476239, 2, '2027-01-08 22:42:10.451367+00');
INSERT INTO leasehold.calls VALUES (7800762056819476239, 3, '2027-01-08 22:42:10.473233+00');
INSERT INTO leasehold.calls VALUES (7800762056819476239, 4, '2027-01-08 22:42:10.47584+00');
INSERT INTO leasehold.calls VALUES (7800762056819476239, 5, '2027-01-08 22:42:10.479041+00');
INSERT INTO leasehold.calls VALUES (-5880381880817450955, 1, '2027-01-08 22:42:10.807897+00');
INSERT INTO leasehold.calls VALUES (-5880381880817450955, 2, '2027-01-08 22:42:10.823482+00');
INSERT INTO leasehold.calls VALUES (-5880381880817450955, 3, '2027-01-08 22:42:10.832316+00');
INSERT INTO leasehold.calls VALUES (-5880381880817450955, 4, '2027-01-08 22:42:10.842639+00');
INSERT INTO leasehold.calls VALUES (-5880381880817450955, 5, '2027-01-08 22:42:10.845972+00');
INSERT INTO leasehold.calls VALUES (7800762056819476239, 6, '2027-01-08 22:42:10.87053+00');

INSERT INTO leasehold.feed_entries VALUES (0, 0, 0, '\x', '\x', '\x');
INSERT INTO leasehold.feed_entries VALUES (1799448130871, 2, 5, '\x000000000000000100066496aaa0e8c00000000000000001000002e700000001', '\x706c6179657273ff616461', '\x626f75676874');

INSERT INTO leasehold.feed_round VALUES (1799448130808000, 0);

INSERT INTO leasehold.history_tables VALUES ('\xff', 0, 0, 0, 0, 0, 0, 0, 0, '{}');
INSERT INTO leasehold.history_tables VALUES ('\x706c6179657273', 1, 1, 1, 3153600000000, 1, 0, 0, 0, '{}');
INSERT INTO leasehold.history_tables VALUES ('\x6c65617365686f6c642e6576656e74732f707572636861736573', 2, 1, 1, 3153600000000, 1, 0, 0, 0, '{}');

INSERT INTO leasehold.last_server VALUES (true, '1799448130.107606/16385/5');

INSERT INTO leasehold.receipts VALUES (9223372036854775807, '\xffff', '\x', '\x');

INSERT INTO leasehold.records VALUES (0, 0, 0, 0, 0, 0, 0, 0, 0, '', NULL, '\x', NULL, '\x', NULL, NULL);
INSERT INTO leasehold.records VALUES (1, 1, 1799448130871, 1500, 1, 0, 2, 4, 0, 'ada', '\xf80a00076f726465722d39', '\x7472616465', '\x7b226974656d223a202273776f7264227d', '\x0001', '{"\\x706c6179657273ff7a6564"}', '{5,3}');
INSERT INTO leasehold.records VALUES (1, 1, 1799448130871, 1500, 1, 1, 2, 4, 0, 'ada', '\xf80a0300', '\x7472616465', '\x7b226974656d223a202273776f7264227d', '\x0001', '{"\\x706c6179657273ff7a6564"}', '{5,3}');

INSERT INTO leasehold.rows VALUES (0, 0, 0, NULL, NULL, NULL, 0, '\xffff', '\x', NULL, 0);
INSERT INTO leasehold.rows VALUES (7, 1, 0, 1, 1, NULL, 50, '\x706c6179657273ff616461', '\x', '\x73776f7264', 0);

INSERT INTO leasehold.store VALUES (true, 4, 'test-cluster', 'e67de94b-9271-4545-b1e4-dc008545be6f', false, 0, 0, 0);

INSERT INTO leasehold.timer_floors VALUES (false, 0, 0, '');
INSERT INTO leasehold.timer_floors VALUES (true, 0, 0, '');

INSERT INTO leasehold.timer_queue VALUES (-1, 0, 0, '0', 0, '\x', '\x', '\x', '\x');
INSERT INTO leasehold.timer_queue VALUES (9000, 1544744121, 7, '743', 0, '\x706c6179657273ff616461', '\x61756374696f6e', '\x636c6f7365', '\x0001');

ALTER TABLE ONLY leasehold.calls
    ADD CONSTRAINT calls_pkey PRIMARY KEY (lane, call);

ALTER TABLE ONLY leasehold.feed_entries
    ADD CONSTRAINT feed_entries_pkey PRIMARY KEY (feed_id, part, place);

ALTER TABLE ONLY leasehold.feed_round
    ADD CONSTRAINT feed_round_pkey PRIMARY KEY (round);

ALTER TABLE ONLY leasehold.history_tables
    ADD CONSTRAINT history_tables_pkey PRIMARY KEY (name);

ALTER TABLE ONLY leasehold.last_server
    ADD CONSTRAINT last_server_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY leasehold.receipts
    ADD CONSTRAINT receipts_pkey PRIMARY KEY (issued_millis, key, request);

ALTER TABLE ONLY leasehold.records
    ADD CONSTRAINT records_pkey PRIMARY KEY (key, table_id, version, place);

ALTER TABLE ONLY leasehold.rows
    ADD CONSTRAINT rows_pkey PRIMARY KEY (key, era);

ALTER TABLE ONLY leasehold.store
    ADD CONSTRAINT store_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY leasehold.timer_floors
    ADD CONSTRAINT timer_floors_pkey PRIMARY KEY (failing, turn);

ALTER TABLE ONLY leasehold.timer_queue
    ADD CONSTRAINT timer_queue_pkey PRIMARY KEY (key, name);

CREATE INDEX feed_entries_key ON leasehold.feed_entries USING btree (key);

CREATE INDEX receipts_key ON leasehold.receipts USING btree (((key || '\x'::bytea)));

CREATE INDEX receipts_name ON leasehold.receipts USING btree (((SUBSTRING(request FROM POSITION(('\x00'::bytea) IN (request))) || key)), ((issued_millis + 0)));

CREATE INDEX records_by_name ON leasehold.records USING btree (leasehold.as_text(decode(substr(key, 3), 'hex'::text)) COLLATE "C") WHERE (ascii(key) = 92);

CREATE INDEX records_filed ON leasehold.records USING btree (((table_id + 0)), era, filed_millis);

CREATE INDEX records_partners ON leasehold.records USING gin (partners) WITH (fastupdate=off) WHERE ((argument IS NOT NULL) AND (partners IS NOT NULL));

CREATE INDEX rows_by_name ON leasehold.rows USING btree (leasehold.as_text(SUBSTRING(key FROM (POSITION(('\xff'::bytea) IN (key)) + 1))) text_pattern_ops);

CREATE INDEX rows_empty ON leasehold.rows USING btree (empty_since_millis) WHERE (empty_since_millis IS NOT NULL);

CREATE INDEX timer_queue_due ON leasehold.timer_queue USING btree (((failures > 0)), due_millis, key_position, ((key || '\x'::bytea)), ((name || '\x'::bytea)));

CREATE INDEX timer_queue_writer ON leasehold.timer_queue USING btree (writer);

CREATE TRIGGER only_by_members BEFORE DELETE OR UPDATE OR TRUNCATE ON leasehold.calls FOR EACH STATEMENT WHEN ((current_setting('leasehold.entered'::text, true) IS DISTINCT FROM 'yes'::text)) EXECUTE FUNCTION leasehold.refuse_change();

CREATE TRIGGER only_by_members BEFORE DELETE OR UPDATE OR TRUNCATE ON leasehold.feed_entries FOR EACH STATEMENT WHEN ((current_setting('leasehold.entered'::text, true) IS DISTINCT FROM 'yes'::text)) EXECUTE FUNCTION leasehold.refuse_change();

CREATE TRIGGER only_by_members BEFORE DELETE OR UPDATE OR TRUNCATE ON leasehold.feed_round FOR EACH STATEMENT WHEN ((current_setting('leasehold.entered'::text, true) IS DISTINCT FROM 'yes'::text)) EXECUTE FUNCTION leasehold.refuse_change();

CREATE TRIGGER only_by_members BEFORE DELETE OR UPDATE OR TRUNCATE ON leasehold.history_tables FOR EACH STATEMENT WHEN ((current_setting('leasehold.entered'::text, true) IS DISTINCT FROM 'yes'::text)) EXECUTE FUNCTION leasehold.refuse_change();

CREATE TRIGGER only_by_members BEFORE DELETE OR UPDATE OR TRUNCATE ON leasehold.last_server FOR EACH STATEMENT WHEN ((current_setting('leasehold.entered'::text, true) IS DISTINCT FROM 'yes'::text)) EXECUTE FUNCTION leasehold.refuse_change();

CREATE TRIGGER only_by_members BEFORE DELETE OR UPDATE OR TRUNCATE ON leasehold.receipts FOR EACH STATEMENT WHEN ((current_setting('leasehold.entered'::text, true) IS DISTINCT FROM 'yes'::text)) EXECUTE FUNCTION leasehold.refuse_change();

CREATE TRIGGER only_by_members BEFORE DELETE OR UPDATE OR TRUNCATE ON leasehold.records FOR EACH STATEMENT WHEN ((current_setting('leasehold.entered'::text, true) IS DISTINCT FROM 'yes'::text)) EXECUTE FUNCTION leasehold.refuse_change();

CREATE TRIGGER only_by_members BEFORE DELETE OR UPDATE OR TRUNCATE ON leasehold.rows FOR EACH STATEMENT WHEN ((current_setting('leasehold.entered'::text, true) IS DISTINCT FROM 'yes'::text)) EXECUTE FUNCTION leasehold.refuse_change();

CREATE TRIGGER only_by_members BEFORE DELETE OR UPDATE OR TRUNCATE ON leasehold.store FOR EACH STATEMENT WHEN ((current_setting('leasehold.entered'::text, true) IS DISTINCT FROM 'yes'::text)) EXECUTE FUNCTION leasehold.refuse_change();

CREATE TRIGGER only_by_members BEFORE DELETE OR UPDATE OR TRUNCATE ON leasehold.timer_floors FOR EACH STATEMENT WHEN ((current_setting('leasehold.entered'::text, true) IS DISTINCT FROM 'yes'::text)) EXECUTE FUNCTION leasehold.refuse_change();

CREATE TRIGGER only_by_members BEFORE DELETE OR UPDATE OR TRUNCATE ON leasehold.timer_queue FOR EACH STATEMENT WHEN ((current_setting('leasehold.entered'::text, true) IS DISTINCT FROM 'yes'::text)) EXECUTE FUNCTION leasehold.refuse_change();
