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
