-- A value with a time to live starts with a mark of 12 bytes, and 8 for that time.

CREATE OR REPLACE FUNCTION leasehold.has_header(value bytea) RETURNS boolean LANGUAGE sql IMMUTABLE
AS $$ SELECT substring(value FOR 12) = '\xffc0a7e25d19b4f6c38e0001'::bytea $$;

-- The view calls these two. Bodies of this form are bound now, so its reader needs no right to the schema.
CREATE OR REPLACE FUNCTION leasehold.without_header(value bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
RETURN CASE WHEN leasehold.has_header(value) THEN substring(value FROM 21) ELSE value END;

CREATE OR REPLACE FUNCTION leasehold.has_expired(value bytea) RETURNS boolean LANGUAGE sql STABLE
RETURN leasehold.has_header(value)
  AND substring(value FROM 13 FOR 8) <= int8send(leasehold.now_millis());

-- Releases before 0.6.0 take the header for part of the value. Their calls look like those of 0.6.0 and
-- 0.7.0, so they are known only in a database that neither of those had opened.
IF revision < 5 THEN
  EXECUTE format('CREATE OR REPLACE FUNCTION leasehold.hides_headers() RETURNS boolean '
    'LANGUAGE sql STABLE AS %L', 'SELECT ' || (revision < 3));
END IF;

-- Whether a value must be kept from the caller that says these words of itself.
CREATE OR REPLACE FUNCTION leasehold.is_hidden(value bytea, words text) RETURNS boolean LANGUAGE sql STABLE
AS $$ SELECT leasehold.hides_headers() AND strpos(words, 'expiry') = 0 AND leasehold.has_header(value) $$;

CREATE OR REPLACE FUNCTION leasehold.refuse_header() RETURNS bytea LANGUAGE plpgsql
AS $$
BEGIN
  RAISE 'This value has a time to live, which this release may misread. Upgrade this process.';
END $$;
