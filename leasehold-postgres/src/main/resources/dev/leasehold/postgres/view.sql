-- For analysts. No key or value, whatever its bytes, may make a query fail.

-- Indexes hold its results, so they must never change, and must fit in one. A database keeps its encoding.
CREATE OR REPLACE FUNCTION leasehold.as_text(bytes bytea) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT
AS $$
DECLARE
  escaped constant text := encode(bytes, 'escape');
BEGIN
  -- Most names are plain ASCII, and so are spared the subtransaction below.
  IF octet_length(escaped) = octet_length(bytes) THEN
    RETURN escaped;
  END IF;
  BEGIN
    RETURN convert_from(bytes, 'UTF8');
  EXCEPTION WHEN data_exception THEN
    RETURN left(escaped, 2600);
  END;
END $$;

-- This is the column key of the view entries. Alterations builds it in a database that is migrated.
IF is_new THEN
  CREATE INDEX rows_by_name ON leasehold.rows
    (leasehold.as_text(substring(key FROM position('\xff'::bytea IN key) + 1)) text_pattern_ops);
END IF;

-- The name that a caller gave its request, or null for an id that the library made. A request is its time,
-- a zero and the name's length, all in groups of 7 bits, and then the name.
CREATE OR REPLACE FUNCTION leasehold.request_name(request bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
RETURN decode(substring(encode(request, 'hex') FROM '^(?:[89a-f].)*[0-7].00(?:[89a-f].)*[0-7].(.*)$'), 'hex');

-- Keeps the view's options, such as security_invoker, which a plain replacement would drop.
CREATE OR REPLACE FUNCTION leasehold.replace_entries(query text) RETURNS void LANGUAGE plpgsql
SET lock_timeout = '250ms'
AS $$
BEGIN
  EXECUTE concat('CREATE OR REPLACE VIEW leasehold.entries ',
    (SELECT 'WITH (' || array_to_string(reloptions, ', ') || ')' FROM pg_class
     WHERE oid = to_regclass('leasehold.entries')), ' AS ', query);
END $$;

-- The join also makes PostgreSQL refuse every write through this view.
CREATE OR REPLACE FUNCTION leasehold.define_entries() RETURNS void LANGUAGE sql
AS $$ SELECT leasehold.replace_entries($view$
  SELECT leasehold.as_text(substring(r.key FOR split.at - 1)) AS table_name,
         leasehold.as_text(substring(r.key FROM split.at + 1)) AS key,
         r.version,
         leasehold.as_json(r.value) AS value,
         leasehold.without_header(r.value) AS bytes
  FROM leasehold.rows r, LATERAL (SELECT position('\xff'::bytea IN r.key) AS at) split
  WHERE r.value IS NOT NULL AND NOT leasehold.has_expired(r.value) $view$) $$;

-- Whether this user can replace the view of an earlier release, which shows expired keys. One that an
-- operator has changed is left alone, since it may hide data from its readers.
CREATE OR REPLACE FUNCTION leasehold.has_old_entries() RETURNS boolean LANGUAGE sql
SET search_path = pg_catalog SET bytea_output = hex SET quote_all_identifiers = off SET lock_timeout = '2s'
AS $$ SELECT EXISTS (
  SELECT FROM pg_class c JOIN pg_rewrite w ON w.ev_class = c.oid
  -- Only pg_get_viewdef locks the rows, so it comes last.
  WHERE CASE WHEN c.oid = to_regclass('leasehold.entries') AND pg_has_role(c.relowner, 'USAGE')
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND objid = w.oid
      AND refclassid = 'pg_proc'::regclass AND refobjid = 'leasehold.has_expired'::regproc)
  THEN translate(pg_get_viewdef(c.oid), E' \n()', '') = translate($old$
    SELECT leasehold.as_text(SUBSTRING(r.key FROM 1 FOR split.at - 1)) AS table_name,
      leasehold.as_text(SUBSTRING(r.key FROM split.at + 1)) AS key,
      r.version, leasehold.as_json(r.value) AS value, r.value AS bytes
    FROM leasehold.rows r, LATERAL (SELECT POSITION('\xff'::bytea IN r.key) AS at) split
    WHERE r.value IS NOT NULL; $old$, E' \n()', '') END) $$;
