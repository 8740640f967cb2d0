-- The database serves one coordinator. Two would each grant keys that the other's members go on reading
-- from memory.
--
-- The note of that one is its generation, its history, and then words that an operator's calls add. It is
-- kept in the row by which a whole table of receipts is known, since a new table or column would be missing
-- from grants and from subscribers.

-- Answers null if that row is gone. A database that has served no coordinator has generation -1.
CREATE OR REPLACE FUNCTION leasehold.coordinator_note() RETURNS text[] LANGUAGE plpgsql
AS $$
DECLARE
  note text;
BEGIN
  SELECT encode(receipt, 'escape') INTO note FROM leasehold.receipts
    WHERE issued_millis = 9223372036854775807 AND key = '\xffff' AND request = '';
  RETURN string_to_array(CASE note WHEN '' THEN '-1 0' ELSE note END, ' ');
END $$;

CREATE OR REPLACE FUNCTION leasehold.set_coordinator_note(words text[]) RETURNS void LANGUAGE sql
AS $$
  SELECT set_config('leasehold.entered', 'yes', true);
  UPDATE leasehold.receipts SET receipt = decode(array_to_string(words, ' '), 'escape')
    WHERE issued_millis = 9223372036854775807 AND key = '\xffff' AND request = '';
$$;

-- Every epoch of the ticket's generation is at least this, and every earlier one is lower.
CREATE OR REPLACE FUNCTION leasehold.lowest_epoch(ticket bigint[]) RETURNS bigint LANGUAGE sql IMMUTABLE
AS $$ SELECT greatest(ticket[4] - 1, 0) << 52 $$;

-- It names the server, so that it counts in no copy.
CREATE OR REPLACE FUNCTION leasehold.grant_of(generation integer) RETURNS text LANGUAGE plpgsql STABLE
AS $$
BEGIN
  RETURN format('adopt=%s@%s', generation, leasehold.server());
END $$;

-- For an operator, after rebuild-coordinator: says that this is the cluster's database, and no copy of it.
-- It grants a generation once only, since a second coordinator would issue the same epochs again.
CREATE OR REPLACE PROCEDURE leasehold.adopt(generation integer) LANGUAGE plpgsql
AS $$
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
    ARRAY(SELECT word FROM unnest(noted) word WHERE NOT starts_with(word, 'adopt='))
      || leasehold.grant_of(generation));
END $$;

-- Takes a coordinator, or refuses it. From then on enter_3 refuses the calls made under any other.
-- is_anchored says that the coordinator remembers a database, and that the caller has found this to be it.
CREATE OR REPLACE PROCEDURE leasehold.take_coordinator(
  ticket bigint[], known_lineage uuid, declared text,
  generation integer, history bigint, is_anchored boolean, INOUT answer boolean)
LANGUAGE plpgsql
AS $$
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
      IF NOT (generation <= 1 OR is_anchored OR leasehold.grant_of(generation) = ANY (noted)) THEN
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
    PERFORM leasehold.set_coordinator_note(array_remove(own || leasehold.doubt(), NULL));
  END IF;
  COMMIT;
END $$;
