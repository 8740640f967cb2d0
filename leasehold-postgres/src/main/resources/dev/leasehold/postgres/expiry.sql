-- A value with a time to live starts with a mark of 12 bytes, and 8 for that time.

CREATE OR REPLACE FUNCTION leasehold.has_header(value bytea) RETURNS boolean LANGUAGE sql IMMUTABLE
AS $$ SELECT substring(value FOR 12) = '\xffc0a7e25d19b4f6c38e0001'::bytea $$;

-- The view calls these two. Bodies of this form are bound now, so its reader needs no right to the schema.
CREATE OR REPLACE FUNCTION leasehold.without_header(value bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
RETURN CASE WHEN leasehold.has_header(value) THEN substring(value FROM 21) ELSE value END;

CREATE OR REPLACE FUNCTION leasehold.has_expired(value bytea) RETURNS boolean LANGUAGE sql STABLE
RETURN leasehold.has_header(value)
  AND substring(value FROM 13 FOR 8) <= int8send(leasehold.now_millis());
