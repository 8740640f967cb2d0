-- The time by which records and entries age. It moves only as far as both the database's clock and a
-- purging process's have, so one wrong clock cannot lead it. A stretch that it passes in one leap is not
-- counted: that is a step of both clocks, or an outage, and neither may cost a record its time.
--
-- It is kept in the row by which history_tables is known whole, for the reason that coordinator.sql gives:
--   horizon_millis             the time, or 0 if none has been noted
--   dropped[1]                 the leaps, as the text of an int8multirange
--   purged_millis, purged_era  the time to which it last went back, and the round of feeds at that moment

-- Purges are 5 s apart, and the time is noted only after 4 s, since each commit reads that row.
CREATE OR REPLACE FUNCTION leasehold.leap_millis() RETURNS bigint LANGUAGE sql IMMUTABLE RETURN 15000;

CREATE OR REPLACE FUNCTION leasehold.noted_millis() RETURNS bigint LANGUAGE plpgsql
AS $$
BEGIN
  RETURN (SELECT coalesce(nullif(horizon_millis, 0), leasehold.now_millis())
          FROM leasehold.history_tables WHERE name = '\xff');
END $$;

-- The time now, by the database's clock if that is near the noted time, and otherwise by the writer's.
CREATE OR REPLACE FUNCTION leasehold.filing_millis(noted bigint, written bigint) RETURNS bigint LANGUAGE sql STABLE
RETURN CASE WHEN leasehold.now_millis() - noted BETWEEN 0 AND leasehold.leap_millis() THEN leasehold.now_millis()
            ELSE least(greatest(noted, written), noted + leasehold.leap_millis()) END;

-- Moves the time on, and answers all that has counted up to now. The caller holds the advisory lock 5, and
-- has closed the rounds below bound.
CREATE OR REPLACE FUNCTION leasehold.count_time(caller_now_millis bigint, bound bigint) RETURNS int8multirange
LANGUAGE plpgsql
AS $$
DECLARE
  earlier constant bigint := least(caller_now_millis, leasehold.now_millis());
  later constant bigint := greatest(caller_now_millis, leasehold.now_millis());
  noted bigint;
  present bigint;
  leaps int8multirange;
BEGIN
  SELECT nullif(horizon_millis, 0), coalesce(encode(dropped[1], 'escape'), '{}')::int8multirange INTO noted, leaps
    FROM leasehold.history_tables WHERE name = '\xff';
  present := least(greatest(earlier, noted), later);
  IF present - noted > leasehold.leap_millis() THEN
    leaps := leaps + int8multirange(int8range(noted, present));
    -- Those before the oldest time that any table keeps no longer matter.
    leaps := leaps * int8multirange(int8range(leasehold.due_millis(
      int8multirange(int8range(NULL, present)) - leaps,
      (SELECT max(keep_millis) + 1 FROM leasehold.history_tables)), NULL));
  END IF;
  leaps := leaps * int8multirange(int8range(NULL, present));
  UPDATE leasehold.history_tables SET
    horizon_millis = present,
    dropped = ARRAY[decode(leaps::text, 'escape')],
    purged_millis = CASE WHEN present < noted THEN present ELSE purged_millis END,
    purged_era = CASE WHEN present < noted THEN bound ELSE purged_era END
    WHERE name = '\xff' AND (abs(present - noted) < 4000) IS NOT TRUE;
  RETURN int8multirange(int8range(NULL, present)) - leaps;
END $$;

-- The time since which so much has been counted.
CREATE OR REPLACE FUNCTION leasehold.due_millis(counted int8multirange, keep bigint) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE
AS $$
DECLARE
  stretch int8range;
BEGIN
  FOR stretch IN SELECT s FROM unnest(counted) s ORDER BY s DESC LOOP
    EXIT WHEN lower_inf(stretch) OR upper(stretch) - lower(stretch) > keep;
    keep := keep - (upper(stretch) - lower(stretch));
  END LOOP;
  RETURN upper(stretch) - keep;
END $$;
