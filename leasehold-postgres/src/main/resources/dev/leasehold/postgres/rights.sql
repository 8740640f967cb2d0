-- Gives new tables and views the owner that the table rows has, since an administrator may run the first
-- process and that owner the next. The tables get its grants too, since a process's user, or a backup's, may
-- have been granted each table by name.
CREATE OR REPLACE FUNCTION leasehold.adopt(tables text[], views text[]) RETURNS void LANGUAGE plpgsql
AS $$
DECLARE
  made text;
  given record;
BEGIN
  FOREACH made IN ARRAY tables LOOP
    PERFORM leasehold.guard_table(('leasehold.' || made)::regclass);
    FOR given IN SELECT a.* FROM pg_class c, aclexplode(c.relacl) a WHERE c.oid = 'leasehold.rows'::regclass LOOP
      EXECUTE format('GRANT %s ON leasehold.%I TO %s', given.privilege_type, made,
        CASE given.grantee WHEN 0 THEN 'PUBLIC' ELSE given.grantee::regrole::text END);
    END LOOP;
  END LOOP;
  FOREACH made IN ARRAY tables || views LOOP
    EXECUTE format('ALTER TABLE leasehold.%I OWNER TO %s', made,
      (SELECT relowner::regrole FROM pg_class WHERE oid = 'leasehold.rows'::regclass));
  END LOOP;
END $$;
