-- For analysts. No key or value, whatever its bytes, may make a query fail.

CREATE FUNCTION leasehold.as_text(bytes bytea) RETURNS text LANGUAGE plpgsql STABLE STRICT
AS $$
BEGIN
  RETURN convert_from(bytes, 'UTF8');
EXCEPTION WHEN data_exception THEN
  RETURN encode(bytes, 'escape');
END $$;

-- The join also makes PostgreSQL refuse every write through this view.
CREATE VIEW leasehold.entries AS
SELECT leasehold.as_text(substring(r.key FOR split.at - 1)) AS table_name,
       leasehold.as_text(substring(r.key FROM split.at + 1)) AS key,
       r.version,
       leasehold.as_json(r.value) AS value,
       r.value AS bytes
FROM leasehold.rows r, LATERAL (SELECT position('\xff'::bytea IN r.key) AS at) split
WHERE r.value IS NOT NULL;
