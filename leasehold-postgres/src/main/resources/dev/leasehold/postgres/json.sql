-- How the view shows a value.

-- Returns a letter of a JSON string, or an escape of one, in a form that jsonb can hold here. It holds
-- no NUL, no half of a surrogate pair, and only what the database's encoding has.
CREATE OR REPLACE FUNCTION leasehold.json_letter(letter bytea) RETURNS bytea LANGUAGE plpgsql STABLE STRICT
AS $$
BEGIN
  PERFORM convert_from('"' || letter || '"', 'UTF8')::jsonb;
  RETURN letter;
EXCEPTION WHEN data_exception OR feature_not_supported THEN
  RETURN convert_to(CASE WHEN get_byte(letter, 0) = 92 THEN encode(letter, 'escape')
                         ELSE replace(encode(letter, 'escape'), '\', '\\') END, 'UTF8');
END $$;

-- Does that to all letters. The pattern reads bytea's escaped form, which doubles each backslash.
CREATE OR REPLACE FUNCTION leasehold.json_letters(bytes bytea) RETURNS bytea LANGUAGE sql STABLE STRICT
AS $$
  SELECT string_agg(coalesce(leasehold.json_letter(decode(part[1], 'escape')), decode(part[2], 'escape')),
                    '' ORDER BY n)
  FROM regexp_matches(encode(bytes, 'escape'),
    '(\\\\u[dD][89abAB]\w\w\\\\u[dD][c-fC-F]\w\w|\\\\u[0-9a-fA-F]{4}|\\3\d\d(?:\\2\d\d)+)'
    '|(\\\\\\\\|\\\\|\\\d\d\d|[^\\]+)', 'g') WITH ORDINALITY AS parts(part, n)
$$;

-- It reads no table. It runs as its owner only because the view's reader may have no right to the schema.
CREATE OR REPLACE FUNCTION leasehold.as_json(bytes bytea) RETURNS jsonb LANGUAGE plpgsql STABLE STRICT
SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$
BEGIN
  bytes := leasehold.without_header(bytes);
  RETURN convert_from(bytes, 'UTF8')::jsonb;
EXCEPTION WHEN data_exception OR program_limit_exceeded OR feature_not_supported THEN
  IF SQLSTATE <> '22P05' AND position('\x5c75'::bytea IN bytes) = 0 THEN
    RETURN NULL;
  END IF;
  BEGIN
    RETURN convert_from(leasehold.json_letters(convert(bytes, 'UTF8', 'UTF8')), 'UTF8')::jsonb;
  EXCEPTION WHEN data_exception OR program_limit_exceeded THEN
    RETURN NULL;
  END;
END $$;
