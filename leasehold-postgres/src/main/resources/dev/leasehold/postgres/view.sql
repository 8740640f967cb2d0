-- For analysts. No key or value, whatever its bytes, may make a query fail.

CREATE OR REPLACE FUNCTION leasehold.as_text(bytes bytea) RETURNS text LANGUAGE plpgsql STABLE STRICT
AS $$
BEGIN
  RETURN convert_from(bytes, 'UTF8');
EXCEPTION WHEN data_exception THEN
  RETURN encode(bytes, 'escape');
END $$;

-- The join also makes PostgreSQL refuse every write through this view.
CREATE OR REPLACE FUNCTION leasehold.define_entries() RETURNS void LANGUAGE plpgsql
SET lock_timeout = '250ms'
AS $$
BEGIN
  CREATE OR REPLACE VIEW leasehold.entries AS
  SELECT leasehold.as_text(substring(r.key FOR split.at - 1)) AS table_name,
         leasehold.as_text(substring(r.key FROM split.at + 1)) AS key,
         r.version,
         leasehold.as_json(r.value) AS value,
         leasehold.without_header(r.value) AS bytes
  FROM leasehold.rows r, LATERAL (SELECT position('\xff'::bytea IN r.key) AS at) split
  WHERE r.value IS NOT NULL AND NOT leasehold.has_expired(r.value);
END $$;

-- Whether this user can replace a view of an earlier release, which shows expired keys. One to
-- which an operator has added columns cannot be replaced.
CREATE OR REPLACE FUNCTION leasehold.has_old_entries() RETURNS boolean LANGUAGE sql
AS $$ SELECT EXISTS (
  SELECT FROM pg_class c JOIN pg_rewrite w ON w.ev_class = c.oid
  WHERE c.oid = to_regclass('leasehold.entries') AND pg_has_role(c.relowner, 'USAGE') AND c.relnatts = 5
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND objid = w.oid
      AND refclassid = 'pg_proc'::regclass AND refobjid = 'leasehold.has_expired'::regproc)) $$;
