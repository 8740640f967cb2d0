-- What format 2 adds to the tables of format 1. None of it locks a table against a call.

-- The newest calls on each connection. A call adds a row, and now and then deletes those before it, because a row
-- that was updated instead would get slower to find for as long as any snapshot stayed open.
CREATE TABLE leasehold.calls (
  lane      bigint,
  call      bigint,
  called_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (lane, call)
);

CREATE TABLE leasehold.last_server (
  only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row),
  name     text NOT NULL
);
INSERT INTO leasehold.last_server (name) VALUES (leasehold.server());

PERFORM leasehold.define_entries();

-- Processes of format 1 go on calling their own procedures, and may meet a receipt whose fingerprint
-- has marks that they cannot read. So their procedure "load" gets one more step: it takes the marks
-- off, or hides the receipt behind the horizon if its result is gone, which means "unknown". And their
-- calls too must wait after a promotion, and pass the trigger on the rows.
IF (SELECT format FROM leasehold.store) = 1 THEN
  -- Stands in for the column, which cannot be added while those processes run.
  CREATE FUNCTION leasehold.era(r leasehold.rows) RETURNS bigint LANGUAGE sql IMMUTABLE
  AS $$ SELECT r.version >> 7 $$;

  CREATE FUNCTION leasehold.unmarked(request bytea, receipt bytea) RETURNS bytea
  LANGUAGE plpgsql IMMUTABLE STRICT
  AS $$
  DECLARE
    first integer := octet_length(request);
    last integer := leasehold.fingerprint_end(request, receipt);
  BEGIN
    -- The marks are bits 33 and up of a number that is not negative, so they start in its fifth byte.
    IF last - first NOT BETWEEN 4 AND 8 THEN
      RETURN receipt;
    ELSIF receipt = leasehold.erased(request, receipt) OR get_byte(receipt, first + 4) & 32 <> 0 THEN
      RETURN NULL;
    END IF;
    RETURN set_byte(substring(receipt FOR first + 5), first + 4, get_byte(receipt, first + 4) & 31)
      || substring(receipt FROM last + 2);
  END $$;

  EXECUTE replace(pg_get_functiondef('leasehold.enter'::regproc),
    'SELECT * INTO store', 'PERFORM leasehold.await_predecessor(), set_config(''leasehold.entered'', ''yes'', true);
  SELECT * INTO store');
  EXECUTE replace(replace(pg_get_functiondef('leasehold.load'::regproc),
    'part := leasehold.sized(part);',
    'IF part IS NOT NULL AND leasehold.unmarked(ask.request, part) IS NULL THEN
        purged.horizon_millis := greatest(purged.horizon_millis, ask.number);
      END IF;
      part := leasehold.sized(leasehold.unmarked(ask.request, part));'),
    'int8send(horizon_millis)', 'int8send(greatest(horizon_millis, purged.horizon_millis))');
END IF;
