-- A receipt is its request, a fingerprint in groups of 7 bits, an outcome and a result. This finds
-- the fingerprint's last byte, counting from 0.
CREATE OR REPLACE FUNCTION leasehold.fingerprint_end(request bytea, receipt bytea) RETURNS integer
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

-- Leaves the request and the outcome, with the fingerprint Receipt.ERASED. A compare-and-set that
-- returned Receipt.mismatch() is left as a refusal.
CREATE OR REPLACE FUNCTION leasehold.erased(request bytea, receipt bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
AS $$ SELECT request || '\x808080808020'::bytea
  || CASE substring(receipt FROM leasehold.fingerprint_end(request, receipt) + 2 FOR 12)
       WHEN '\x00010900c4f1e09b7d52a6e3'::bytea THEN '\x01'::bytea
       ELSE substring(receipt FROM leasehold.fingerprint_end(request, receipt) + 2 FOR 1) END
  || '\x00'::bytea $$;

-- This takes as long as the keys have receipts and records, and would be sent again for ever if a
-- statement_timeout ended it, or its caller, who cancels it before hanging up. Each of those strikes
-- only once in a statement, so a third try meets neither.
CREATE OR REPLACE FUNCTION leasehold.erase_past(keys bytea[]) RETURNS void LANGUAGE plpgsql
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

-- Gives a row to each key that is claimed and has none, unless the epoch is no higher than a purged
-- one. Until the transaction ends, no row is purged.
--
-- Every batch first makes its rows and then locks them, each time in the order of their keys, so no
-- two can deadlock.
CREATE OR REPLACE FUNCTION leasehold.make_rows(keys bytea[], epochs bigint[], claims boolean[]) RETURNS void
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

-- What the index receipts_name holds of a receipt.
CREATE OR REPLACE FUNCTION leasehold.named(request bytea, key bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
AS $$ SELECT substring(request FROM position('\x00'::bytea IN request)) || key $$;

-- While a migration builds that index, only a small table can be searched.
CREATE OR REPLACE FUNCTION leasehold.finds_names() RETURNS boolean LANGUAGE plpgsql
AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass('leasehold.receipts_name') AND indisvalid)
    OR pg_relation_size('leasehold.receipts') < 1 << 20;
END $$;

-- Takes the writes of several commits, in the order of their keys, no key twice. It locks and checks
-- every row, and then writes those of the commits that fit. A new value keeps so many bytes of the old
-- one's head and tail. It answers the commits that did not fit, those that had landed earlier, and a
-- snapshot. "recorded" says which writes bring their records, and "with_changes" which publish in their table's
-- feed. A batch leaves out each group of arguments from there on that it has no use for. If its entries were made
-- by other indexes than the present ones, it does nothing and answers nothing.
--
-- Starting a statement costs several times what one more row does, so none is in a loop. A lateral
-- subquery with a limit, and a join on ctid, each leave the planner only one plan. Arrays are unnested
-- in a select list, since FROM would first copy each into a table of its own.
CREATE OR REPLACE PROCEDURE leasehold.commit_4(
  ticket bigint[], known_lineage uuid, declared text,
  commits bigint[], members bigint[], sequences bigint[], show_olds bigint[],
  keys bytea[], epochs bigint[], versions bigint[], newest_requests bigint[], ledgers bytea[],
  new_values bytea[], heads bigint[], tails bigint[], claims boolean[], erases boolean[],
  receipt_commits bigint[], receipt_keys bytea[], receipt_issues bigint[], requests bytea[],
  new_receipts bytea[], recorded boolean[] = NULL,
  record_commits bigint[] = NULL, record_tables bytea[] = NULL, record_names bytea[] = NULL,
  record_versions bigint[] = NULL, record_places bigint[] = NULL, times bigint[] = NULL, kinds bigint[] = NULL,
  record_requests bytea[] = NULL, procedures bytea[] = NULL, procedure_versions bigint[] = NULL,
  statuses bigint[] = NULL, arguments bytea[] = NULL, partner_lists bytea[] = NULL,
  number_lists bytea[] = NULL, undos bytea[] = NULL,
  with_changes boolean[] = NULL, feeds bytea[] = NULL, first_eras bigint[] = NULL, first_keeps bigint[] = NULL,
  entry_commits bigint[] = NULL, entry_feeds bigint[] = NULL, entry_parts bigint[] = NULL, entry_keys bytea[] = NULL,
  entry_versions bigint[] = NULL, entry_times bigint[] = NULL, entry_bodies bytea[] = NULL,
  required_commits bigint[] = NULL, required_keys bytea[] = NULL, required_names bytea[] = NULL,
  required_tokens bigint[] = NULL,
  removed_commits bigint[] = NULL, removed_keys bytea[] = NULL, removed_names bytea[] = NULL,
  timer_commits bigint[] = NULL, timer_keys bytea[] = NULL, timer_names bytea[] = NULL, timer_tokens bigint[] = NULL,
  timer_dues bigint[] = NULL, timer_positions bigint[] = NULL, timer_failures bigint[] = NULL,
  timer_commands bytea[] = NULL, timer_bodies bytea[] = NULL,
  index_stamp bigint = 0, index_commits bigint[] = NULL, index_ids bigint[] = NULL, index_keys bytea[] = NULL,
  index_bytes bytea[] = NULL, index_expiries bigint[] = NULL,
  name_commits bigint[] = NULL, name_keys bytea[] = NULL, name_requests bytea[] = NULL, name_times bigint[] = NULL,
  caller_now_millis bigint = NULL, retention_millis bigint = NULL,
  INOUT answer text = NULL) LANGUAGE plpgsql
AS $$
DECLARE
  lowest_epoch constant bigint := leasehold.lowest_epoch(ticket);
  places tid[];
  unfit bigint[];
  earlier bigint[];
  noted bigint;
BEGIN
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    COMMIT;
    SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  END IF;
  -- By this lock the builder of a new index knows which batches to wait for.
  answer := pg_advisory_xact_lock_shared(1818583411, 20)::text || leasehold.enter_3(ticket, known_lineage, declared);
  IF leasehold.has_format_4() THEN
    IF index_stamp <> (SELECT coalesce(sum(era), 0) FROM leasehold.index_settings()) THEN
      answer := '';
      COMMIT;
      RETURN;
    END IF;
  END IF;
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
  -- The rows are locked, so this sees the receipts of all their commits, and a horizon that covers those which are gone.
  IF name_commits IS NOT NULL THEN
    unfit := unfit || CASE WHEN NOT leasehold.finds_names() THEN name_commits ELSE ARRAY(
      SELECT n.commit FROM (SELECT unnest(name_commits), unnest(name_keys), unnest(name_requests), unnest(name_times))
          AS n(commit, wanted, asked, earliest)
      WHERE n.earliest <= (SELECT leasehold.horizon(horizon_millis, caller_now_millis, retention_millis)
                           FROM leasehold.store WHERE only_row)
        OR (SELECT true FROM leasehold.receipts
            WHERE leasehold.named(request, key) = leasehold.named(n.asked, n.wanted)
            ORDER BY issued_millis + 0 DESC LIMIT 1)) END;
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
    -- The function write_eras sets the era here.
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
  IF index_commits IS NOT NULL THEN
    PERFORM leasehold.put_index_entries(unfit, index_commits, index_ids, index_keys, index_bytes, index_expiries);
  END IF;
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
    noted := leasehold.noted_millis();
    INSERT INTO leasehold.records (version, era, filed_millis, time_millis, table_id, place, procedure_version, kind,
                                   argument_status, key, request, procedure, argument, undo, partners, partner_numbers)
      SELECT r.version, t.era,
             greatest(leasehold.filing_millis(noted, r.time), r.time, t.horizon_millis + 1, (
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

-- The owner of a row's epoch, or 0 if that is unknown.
CREATE OR REPLACE FUNCTION leasehold.owner_at(epoch bigint, owner bigint, owner_epoch bigint)
RETURNS bigint LANGUAGE sql IMMUTABLE
AS $$ SELECT CASE WHEN owner_epoch = epoch THEN owner ELSE 0 END $$;

-- A row as an answer holds it. For a key that has none, all but the version are null.
CREATE OR REPLACE FUNCTION leasehold.row_bytes(
  show_old_millis integer, version bigint, newest_request_millis bigint, ledger bytea, value bytea)
RETURNS bytea LANGUAGE sql IMMUTABLE
AS $$ SELECT int4send(coalesce(show_old_millis, 0)) || int8send(version)
  || int8send(coalesce(newest_request_millis, 0)) || leasehold.sized(coalesce(ledger, '')) || leasehold.sized(value) $$;

-- Finds a request's receipt. If there is none and by_name is true, it finds the newest of that name.
-- If by_name is false, it looks for that name only among the times to which this one may be rounded.
CREATE OR REPLACE FUNCTION leasehold.find_receipt(wanted bytea, asked bytea, issued bigint, by_name boolean)
RETURNS bytea LANGUAGE plpgsql
AS $$
DECLARE
  found_receipt bytea;
BEGIN
  SELECT receipt INTO found_receipt FROM leasehold.receipts
    WHERE issued_millis = issued AND key = wanted AND request = asked;
  IF found_receipt IS NULL AND by_name THEN
    SELECT receipt INTO found_receipt FROM leasehold.receipts
      WHERE leasehold.named(request, key) = leasehold.named(asked, wanted)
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

-- Answers claims (with an epoch), look-ups (with a request) and reads (with neither), in the order of
-- their keys, no key claimed twice. The answer is the horizon, a snapshot and then one part for each,
-- until it holds max_bytes; the caller asks for the rest again. A read says whether its row is as it
-- was in old_snapshot, and ends with its owner and epoch. A claim names its owner, 0 for none, or -1 to say that
-- its epoch has ended. A look-up whose time is negated also finds the newest receipt of that name.
-- If names could not be searched, the snapshot ends with a further word, and finding none proves nothing.
CREATE OR REPLACE PROCEDURE leasehold.load_4(
  ticket bigint[], known_lineage uuid, declared text, max_bytes bigint,
  caller_now_millis bigint, retention_millis bigint, old_snapshot text,
  keys bytea[], numbers bigint[], requests bytea[], claims boolean[], owners bigint[],
  INOUT answer bytea) LANGUAGE plpgsql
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
  new_owners bigint[];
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
    finds_names := leasehold.finds_names();
  END IF;
  SELECT string_agg(CASE
           WHEN request IS NOT NULL THEN leasehold.sized(receipt)
           WHEN is_claim AND (fits AND claimer >= 0) IS NOT TRUE
             THEN boolsend(false) || int8send(greatest(lowest_epoch, coalesce(epoch, purged.purged_epoch)))
           ELSE boolsend(true)
             || boolsend(NOT is_claim AND leasehold.is_in(earlier, writer,
                  (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint)) IS TRUE)
             || leasehold.row_bytes(show_old_millis, coalesce(version, purged.purged_version),
                  newest_request_millis, ledger, value)
             || CASE WHEN is_claim THEN '' ELSE int8send(coalesce(holder, 0)) || int8send(coalesce(epoch, 0)) END END, ''),
         array_agg(place) FILTER (WHERE fits AND (epoch < number OR claimer NOT IN (0, holder))),
         array_agg(number) FILTER (WHERE fits AND (epoch < number OR claimer NOT IN (0, holder))),
         array_agg(claimer) FILTER (WHERE fits AND (epoch < number OR claimer NOT IN (0, holder)))
    INTO parts, places, epochs, new_owners
    FROM (
      -- A length is known without fetching the value, so what does not fit costs little.
      SELECT *, is_claim AND lowest_epoch <= number
          AND (epoch < number OR epoch = number AND (claimer <= 0 OR holder IN (0, claimer))) AS fits,
        sum(coalesce(octet_length(ledger), octet_length(receipt), 0) + coalesce(octet_length(value), 0))
        OVER (ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS bytes_before
      FROM (
        SELECT *, CASE WHEN request IS NOT NULL
          THEN leasehold.find_receipt(wanted, request, abs(number),
                                      CASE WHEN number < 0 THEN finds_names END) END AS receipt
        FROM (SELECT unnest(keys), unnest(numbers), unnest(requests), unnest(claims), unnest(owners))
          AS a(wanted, number, request, is_claim, claimer)) a
      LEFT JOIN LATERAL (
        SELECT * FROM (
          SELECT ctid AS place, xmin AS writer, leasehold.owner_at(epoch, r.owner, r.owner_epoch) AS holder, *
          FROM leasehold.rows r
          WHERE a.is_claim AND key = a.wanted ORDER BY r.era DESC LIMIT 1 FOR NO KEY UPDATE) claimed
        UNION ALL (
          SELECT ctid, xmin, leasehold.owner_at(epoch, r.owner, r.owner_epoch), * FROM leasehold.rows r
          WHERE NOT a.is_claim AND a.request IS NULL AND key = a.wanted ORDER BY r.era DESC LIMIT 1)
      ) r ON true) asks
    WHERE coalesce(bytes_before, 0) < max_bytes;
  IF cardinality(places) > 0 THEN
    UPDATE leasehold.rows r SET
      epoch = c.epoch,
      -- The function write_owners sets the owner here.
      empty_since_millis = CASE WHEN value IS NULL
        THEN greatest(leasehold.now_millis(), empty_since_millis) END
    FROM (SELECT unnest(places), unnest(epochs), unnest(new_owners)) AS c(place, epoch, owner) WHERE r.ctid = c.place;
  END IF;
  -- Read last, so that it covers every receipt that was found missing.
  SELECT int8send(leasehold.horizon(horizon_millis, caller_now_millis, retention_millis))
      || leasehold.sized((seen || CASE WHEN 0 > ANY (numbers) AND NOT finds_names THEN ' unindexed' ELSE '' END)::bytea)
      || parts INTO answer
    FROM leasehold.store WHERE only_row;
  COMMIT;
END $$;
