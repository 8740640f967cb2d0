-- Refuses a database that no process may serve. It runs before anything is created or migrated, and
-- relies on nothing in the schema that a release has changed.

IF EXISTS (SELECT FROM pg_subscription s
           JOIN pg_subscription_rel r ON r.srsubid = s.oid JOIN pg_class c ON c.oid = r.srrelid
           WHERE s.subenabled AND c.relnamespace = 'leasehold'::regnamespace) THEN
  RAISE object_not_in_prerequisite_state USING MESSAGE =
    'This database is a logical replica: a subscription writes to the schema leasehold. Check the '
    'URL. To move here, stop every member and gateway, let it catch up, and drop the subscription.';
END IF;

DECLARE
  broken text;
  later_tables constant text[] := '{history_tables,records,feed_entries,feed_round,timer_queue,timer_floors}';
  later text;
  has_rows boolean;
  -- A dump makes the table store after rows, and a process makes it before.
  is_unused_dump boolean := to_regclass('leasehold.store')::oid > to_regclass('leasehold.rows')::oid;
  has_calls constant boolean :=
    EXISTS (SELECT FROM pg_proc
            WHERE pronamespace = 'leasehold'::regnamespace AND proname IN ('enter_2', 'enter_3'));
BEGIN
  PERFORM set_config('enable_seqscan', 'off', true), set_config('jit', 'off', true),
    set_config('lock_timeout', '2s', true);
  -- A restore makes a table's primary key after it has copied that table, so this finds one that was
  -- cut short.
  SELECT name INTO broken
    FROM unnest('{store,rows,receipts}' || CASE WHEN has_calls THEN '{calls,last_server}'::text[] END
                || CASE WHEN revision >= 10 THEN later_tables END) name
    WHERE NOT EXISTS (SELECT FROM pg_index
                      WHERE indrelid = to_regclass('leasehold.' || name) AND indisprimary);
  -- A table is copied whole or not at all, so one row finds a copy that failed or was left out.
  IF broken IS NULL AND revision >= 4 THEN
    broken := CASE
      WHEN NOT EXISTS (SELECT FROM leasehold.rows WHERE key = '\xffff') THEN 'rows'
      WHEN NOT EXISTS (SELECT FROM leasehold.receipts WHERE issued_millis = 9223372036854775807
                                                        AND key = '\xffff') THEN 'receipts' END;
  END IF;
  IF broken IS NULL AND has_calls THEN
    broken := CASE WHEN NOT EXISTS (SELECT FROM leasehold.last_server) THEN 'last_server' END;
  END IF;
  IF broken IS NULL THEN
    broken := CASE WHEN NOT EXISTS (SELECT FROM leasehold.store) THEN 'store' END;
  END IF;
  IF broken IS NULL AND (SELECT format FROM leasehold.store) >= 4 THEN
    broken := leasehold.emptied_table();
  END IF;
  -- A restore writes all the calls in one transaction, and a process each in its own. The server's name
  -- holds the number of the table store. A restart keeps that, and a restore does only by chance.
  IF broken IS NULL AND is_unused_dump AND has_calls THEN
    is_unused_dump := (SELECT name <> leasehold.server()
      AND (split_part(name, '/', 2) <> split_part(leasehold.server(), '/', 2)
        OR (SELECT count(DISTINCT xmin::text) < 2 FROM leasehold.calls)) FROM leasehold.last_server);
  ELSIF broken IS NULL AND is_unused_dump AND to_regclass('leasehold.lanes') IS NOT NULL THEN
    -- Format 1 knows no server. But a restore makes the keys after it has written all rows.
    is_unused_dump := NOT EXISTS (
      SELECT FROM leasehold.lanes l, pg_index i
      WHERE i.indrelid = 'leasehold.lanes'::regclass AND age(l.xmin) < age(i.xmin)
        AND (SELECT count(DISTINCT xmin::text) > 1 FROM leasehold.lanes));
  END IF;
  -- A restore makes this index after those of receipts. A process builds any other that is missing.
  IF broken IS NULL AND is_unused_dump AND to_regclass('leasehold.rows_empty') IS NULL THEN
    broken := 'rows';
  END IF;
  IF broken IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'The table leasehold.%s is not whole, as after a restore that failed or is not finished. '
      'Check the URL, or restore the database again.', broken);
  END IF;
  -- These are empty until the format is 4. A dump from before they were made does not drop them.
  IF (SELECT format FROM leasehold.store) < 4 THEN
    FOR later IN SELECT name FROM unnest(later_tables) name WHERE to_regclass('leasehold.' || name) IS NOT NULL LOOP
      EXECUTE format('SELECT EXISTS (SELECT FROM leasehold.%I)', later) INTO has_rows;
      IF has_rows THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format(
          'The table leasehold.%s is from a later time than the values, as after an old dump was restored over '
          'a newer database. Restore the dump into an empty database. If this one has been in use since, run: '
          'SET leasehold.entered = ''yes''; TRUNCATE leasehold.%s', later, array_to_string(later_tables, ', leasehold.'));
      END IF;
    END LOOP;
  END IF;
  -- An earlier release's tables have no such row, so an empty one in a dump proves nothing.
  IF revision < 4 AND is_unused_dump THEN
    SELECT name INTO broken
      FROM (VALUES ('rows', EXISTS (SELECT FROM leasehold.rows)),
                   ('receipts', EXISTS (SELECT FROM leasehold.receipts))) t(name, has_data)
      WHERE NOT has_data
        AND obj_description(to_regclass('leasehold.' || name), 'pg_class') IS DISTINCT FROM 'empty';
    IF broken IS NOT NULL THEN
      RAISE object_not_in_prerequisite_state USING MESSAGE = format(
        'This database is from a dump, and the table leasehold.%s is empty, as after a restore that '
        'failed. If it has been in use since, or the original''s table was empty too, say so: '
        'COMMENT ON TABLE leasehold.%1$s IS ''empty''. Only if neither is so, restore it again.', broken);
    END IF;
  END IF;
END;
