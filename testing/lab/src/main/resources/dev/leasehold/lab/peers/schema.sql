-- Free room in each page lets an update stay in it, and leave the index alone.
CREATE TABLE item (
  key int PRIMARY KEY, balance bigint, writes bigint, digest bigint, padding text
) WITH (fillfactor = 70);

CREATE TABLE receipt (key int, request bigint, answer bytea, PRIMARY KEY (key, request));

CREATE FUNCTION state(balance bigint, writes bigint, digest bigint) RETURNS bytea
  LANGUAGE sql IMMUTABLE AS 'SELECT int8send(balance) || int8send(writes) || int8send(digest)';

-- Applies several writes in one transaction, and answers each in order: '+' and each key's new
-- state, or '-' and the state that had too little gold.
CREATE FUNCTION write_all(
  keys int[], to_keys int[], tags bigint[], changes bigint[], with_receipt boolean[]
) RETURNS SETOF bytea LANGUAGE plpgsql AS $$
DECLARE
  answer bytea;
  refused boolean;
BEGIN
  -- Rows are always locked in key order, so no two calls deadlock. The caller sorts by first key.
  IF 0 <= ANY (to_keys) THEN
    PERFORM FROM item WHERE key = ANY (keys || to_keys) ORDER BY key FOR NO KEY UPDATE;
  END IF;
  FOR i IN 1 .. cardinality(keys) LOOP
    IF with_receipt[i] THEN
      PERFORM FROM item WHERE key = keys[i] FOR NO KEY UPDATE;
      SELECT r.answer INTO answer FROM receipt r WHERE key = keys[i] AND request = tags[i];
      IF FOUND THEN
        RETURN NEXT answer;
        CONTINUE;
      END IF;
    END IF;
    LOOP
      UPDATE item SET balance = balance + changes[i], writes = writes + 1, digest = digest # tags[i]
        WHERE key = keys[i] AND balance + changes[i] >= 0
        RETURNING '+' || state(balance, writes, digest) INTO answer;
      EXIT WHEN FOUND;
      -- Gold may have come in since. The row is locked now, so a second round is the last.
      SELECT '-' || state(balance, writes, digest), balance + changes[i] < 0
        INTO STRICT answer, refused FROM item WHERE key = keys[i] FOR NO KEY UPDATE;
      EXIT WHEN refused;
    END LOOP;
    IF to_keys[i] >= 0 AND get_byte(answer, 0) = ascii('+') THEN
      UPDATE item SET balance = balance - changes[i], writes = writes + 1, digest = digest # tags[i]
        WHERE key = to_keys[i]
        RETURNING answer || state(balance, writes, digest) INTO STRICT answer;
    END IF;
    IF with_receipt[i] THEN
      INSERT INTO receipt VALUES (keys[i], tags[i], answer);
    END IF;
    RETURN NEXT answer;
  END LOOP;
END $$;

-- Where Hazelcast's map is written through to.
CREATE TABLE entry (key int PRIMARY KEY, value bytea) WITH (fillfactor = 70);
