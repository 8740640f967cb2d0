-- An erasure finds receipts by key. ReceiptIndex builds this for a large table.
IF NOT EXISTS (SELECT FROM leasehold.receipts OFFSET 10000) THEN
  CREATE INDEX receipts_key ON leasehold.receipts (key);
END IF;

-- A receipt is its request, a fingerprint in groups of 7 bits, an outcome and a result. This finds
-- the fingerprint's last byte, counting from 0.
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

-- Leaves the request and the outcome, with the fingerprint Receipt.ERASED.
CREATE FUNCTION leasehold.erased(request bytea, receipt bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
AS $$ SELECT request || '\x808080808020'::bytea
  || substring(receipt FROM leasehold.fingerprint_end(request, receipt) + 2 FOR 1) || '\x00'::bytea $$;

-- Raises a key's epoch and returns its row, which it makes if there is none. It returns no row if the
-- epoch is no higher than a purged one. The caller shares the lock that a purge takes.
CREATE FUNCTION leasehold.claim(wanted bytea, new_epoch bigint, purged leasehold.store)
RETURNS leasehold.rows LANGUAGE plpgsql
AS $$
DECLARE
  stored leasehold.rows;
BEGIN
  LOOP
    UPDATE leasehold.rows r SET
      epoch = greatest(epoch, new_epoch),
      empty_since_millis = CASE WHEN value IS NULL
        THEN greatest(leasehold.now_millis(), empty_since_millis) END
    WHERE key = wanted
      AND r.era >= (SELECT n.era FROM leasehold.rows n WHERE key = wanted ORDER BY n.era DESC LIMIT 1)
    RETURNING * INTO stored;
    EXIT WHEN FOUND OR new_epoch <= purged.purged_epoch;
    INSERT INTO leasehold.rows (key, epoch, version, empty_since_millis)
      VALUES (wanted, new_epoch, purged.purged_version, leasehold.now_millis())
      ON CONFLICT DO NOTHING RETURNING * INTO stored;
    CONTINUE WHEN NOT FOUND;
    -- Another process may have made the row, and written it into its next era, since the update.
    IF EXISTS (SELECT FROM leasehold.rows r WHERE key = wanted AND r.era > stored.version >> 7) THEN
      RAISE serialization_failure USING MESSAGE = 'Two processes made a row at the same time.';
    END IF;
    EXIT;
  END LOOP;
  RETURN stored;
END $$;

-- Runs steps in the order given, and answers for each commit L (landed now), E (landed earlier)
-- or F (failed), and then a snapshot. A new value keeps so many bytes of the old one's head and
-- tail. A step with no ledger only locks and checks its row: a commit of several keys
-- does that to all of them before it writes any. Every batch takes its locks in the order of its
-- keys, so no two can deadlock.
CREATE PROCEDURE leasehold.commit_2(
  ticket bigint[], known_lineage uuid, declared text,
  members bigint[], sequences bigint[], show_olds bigint[],
  step_commits bigint[], keys bytea[], epochs bigint[], versions bigint[],
  newest_requests bigint[], ledgers bytea[], new_values bytea[],
  heads bigint[], tails bigint[], claims boolean[],
  receipt_commits bigint[], receipt_keys bytea[], receipt_issues bigint[], requests bytea[],
  new_receipts bytea[], erasing_commits bigint[], erased_keys bytea[],
  INOUT answer text) LANGUAGE plpgsql
AS $$
DECLARE
  outcomes "char"[] := array_fill('L'::"char", ARRAY[cardinality(members)]);
  step record;
  stored record;
  purged leasehold.store;
  seen text;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  seen := leasehold.snapshot();
  PERFORM leasehold.enter_2(ticket, known_lineage, declared);
  IF true = ANY (claims) THEN
    PERFORM pg_advisory_xact_lock_shared(1818583411, 2);
    SELECT * INTO purged FROM leasehold.store WHERE only_row;
  END IF;
  <<steps>>
  FOR step IN
    SELECT * FROM unnest(step_commits, keys, epochs, versions, newest_requests, ledgers, new_values,
                         heads, tails, claims)
      AS s(n, key, epoch, version, newest_request, ledger, value, head, tail, claims)
  LOOP
    CONTINUE WHEN step.ledger IS NOT NULL AND outcomes[step.n] <> 'L';
    -- A write that claims needs a second try only if its key had no row.
    FOR try IN 1 .. 2 LOOP
      IF step.ledger IS NOT NULL THEN
        UPDATE leasehold.rows r SET
          epoch = step.epoch,
          version = step.version,
          newest_request_millis = step.newest_request,
          commit_member = members[step.n],
          commit_sequence = sequences[step.n],
          empty_since_millis = CASE WHEN step.value IS NULL
            THEN greatest(leasehold.now_millis(), step.newest_request) END,
          show_old_millis = show_olds[step.n],
          ledger = step.ledger,
          value = CASE WHEN step.head + step.tail = 0 THEN step.value ELSE overlay(
            value PLACING step.value FROM step.head::integer + 1
            FOR (octet_length(value) - step.head - step.tail)::integer) END
        WHERE key = step.key AND r.era = (step.version - 1) >> 7 AND version = step.version - 1
          AND (epoch = step.epoch OR step.claims AND epoch < step.epoch)
          AND coalesce(octet_length(value), 0) >= greatest(step.head, step.tail);
        CONTINUE steps WHEN FOUND;
      END IF;
      EXIT WHEN try = 2 OR NOT step.claims;
      PERFORM leasehold.claim(step.key, step.epoch, purged);
    END LOOP;
    SELECT epoch, version, commit_member, commit_sequence, octet_length(value) AS bytes INTO stored
      FROM leasehold.rows r WHERE key = step.key ORDER BY r.era DESC LIMIT 1 FOR NO KEY UPDATE;
    IF stored.commit_member = members[step.n] AND stored.commit_sequence = sequences[step.n] THEN
      outcomes[step.n] := 'E';
    ELSIF outcomes[step.n] = 'L' AND (step.ledger IS NOT NULL OR NOT FOUND
        OR stored.epoch <> step.epoch OR stored.version <> step.version - 1
        OR coalesce(stored.bytes, 0) < greatest(step.head, step.tail)) THEN
      outcomes[step.n] := 'F';
    END IF;
  END LOOP;
  FOR i IN 1 .. cardinality(erased_keys) LOOP
    UPDATE leasehold.receipts SET receipt = leasehold.erased(request, receipt)
      WHERE key = erased_keys[i] AND outcomes[erasing_commits[i]] = 'L';
  END LOOP;
  IF cardinality(requests) > 0 THEN
    INSERT INTO leasehold.receipts (issued_millis, key, request, receipt)
      SELECT r.issued, r.key, r.request, r.receipt
      FROM unnest(receipt_commits, receipt_issues, receipt_keys, requests, new_receipts)
        AS r(n, issued, key, request, receipt)
      WHERE outcomes[r.n] = 'L'
      ON CONFLICT DO NOTHING;
  END IF;
  answer := array_to_string(outcomes, '') || seen;
  COMMIT;
END $$;

-- Answers claims (with an epoch), look-ups (with a request) and reads (with neither), in the
-- order of their keys. The answer is the horizon, a snapshot and then one part for each, until it
-- holds max_bytes; the caller asks for the rest again. A read says whether its row is as it was in
-- old_snapshot.
CREATE PROCEDURE leasehold.load_2(
  ticket bigint[], known_lineage uuid, declared text, max_bytes bigint,
  caller_now_millis bigint, retention_millis bigint, old_snapshot text,
  keys bytea[], numbers bigint[], requests bytea[], claims boolean[],
  INOUT answer bytea) LANGUAGE plpgsql
AS $$
DECLARE
  parts bytea[] := '{}';
  part bytea;
  size bigint := 0;
  purged leasehold.store;
  ask record;
  stored record;
  seen text;
  earlier pg_snapshot := CASE WHEN split_part(old_snapshot, ' ', 1) = leasehold.server()
    THEN split_part(old_snapshot, ' ', 2) END;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  seen := leasehold.snapshot();
  PERFORM leasehold.enter_2(ticket, known_lineage, declared);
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
        SELECT *, pg_visible_in_snapshot(
            greatest(0, pg_current_xact_id()::text::bigint - age(xmin))::text::xid8, earlier) AS is_old
          INTO stored FROM leasehold.rows r WHERE key = ask.key ORDER BY r.era DESC LIMIT 1;
      ELSE
        SELECT *, false AS is_old INTO stored FROM leasehold.claim(ask.key, ask.number, purged);
      END IF;
      IF ask.is_claim AND stored.epoch IS DISTINCT FROM ask.number THEN
        part := boolsend(false) || int8send(coalesce(stored.epoch, purged.purged_epoch));
      ELSE
        part := boolsend(true)
          || boolsend(coalesce(stored.is_old, false))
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
  SELECT int8send(leasehold.horizon(horizon_millis, caller_now_millis, retention_millis))
      || leasehold.sized(seen::bytea)
      || (SELECT string_agg(p, '') FROM unnest(parts) p) INTO answer
    FROM leasehold.store WHERE only_row;
  COMMIT;
END $$;
