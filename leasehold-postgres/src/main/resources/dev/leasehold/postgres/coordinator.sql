-- Notes which coordinator the database serves, or refuses one that may run beside that. Each would
-- grant keys that the other's members go on reading from memory.
--
-- The note is its generation, its history and its servers. It is kept in the row by which a whole table
-- of receipts is known, since a new table or column would be missing from grants and from subscribers.
CREATE OR REPLACE PROCEDURE leasehold.serve_coordinator(
  ticket bigint[], known_lineage uuid, declared text,
  generation integer, history bigint, servers text, has_mark boolean, INOUT answer boolean)
LANGUAGE plpgsql
AS $$
DECLARE
  noted text[];
  noted_servers text[];
  shared integer;
  note bytea;
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  PERFORM leasehold.enter_2(ticket, known_lineage, declared);
  -- A note that stands takes no lock, whose holder may be waiting for the standby.
  FOR is_locked IN 0 .. 1 LOOP
    SELECT string_to_array(convert_from(receipt, 'UTF8'), ' ') INTO noted FROM leasehold.receipts
      WHERE issued_millis = 9223372036854775807 AND key = '\xffff' AND request = '';
    note := convert_to(concat_ws(' ', greatest(generation, noted[1]::integer), history, servers), 'UTF8');
    answer := note IS DISTINCT FROM convert_to(array_to_string(noted, ' '), 'UTF8');
    EXIT WHEN is_locked = 1 OR NOT answer;
    PERFORM pg_advisory_xact_lock(1818583411, 16);
  END LOOP;
  noted_servers := string_to_array(noted[3], ',');
  shared := (SELECT count(*) FROM unnest(noted_servers) s WHERE s = ANY (string_to_array(servers, ',')));
  IF cardinality(noted) > 0 AND NOT (
      -- The same one, whose servers may have been replaced.
      (history = noted[2]::bigint AND generation = noted[1]::integer)
      -- rebuild-coordinator has been run.
      OR generation > noted[1]::integer
      -- It has begun again where most of the former's servers were, so that one has no majority.
      OR shared > cardinality(noted_servers) / 2
      -- The note is from a backup, and this one has served the cluster since.
      OR (has_mark AND cardinality(noted) > 3 AND generation = noted[1]::integer)
      -- trust-disk has gone on from one of the former's disks.
      OR (has_mark AND shared > 0 AND history > noted[2]::bigint)) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'This database serves the coordinators at %s, of generation %s, but this process has reached others '
      'at %s. If those have been replaced, stop them, and give this process the present ones. If they are '
      'to take over, stop all coordinators, and run rebuild-coordinator.', noted[3], noted[1], servers);
  END IF;
  IF answer THEN
    UPDATE leasehold.receipts SET receipt = note
      WHERE issued_millis = 9223372036854775807 AND key = '\xffff' AND request = '';
  END IF;
  COMMIT;
END $$;
