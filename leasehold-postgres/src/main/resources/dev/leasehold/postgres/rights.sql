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

-- Gives the routines that owner too, since its processes must be able to replace them.
CREATE OR REPLACE FUNCTION leasehold.adopt_routines() RETURNS void LANGUAGE plpgsql
AS $$
DECLARE
  heir constant regrole := (SELECT relowner FROM pg_class WHERE oid = 'leasehold.rows'::regclass);
  made regprocedure;
BEGIN
  FOR made IN SELECT oid FROM pg_proc
      WHERE pronamespace = 'leasehold'::regnamespace AND proowner <> heir
        AND pg_has_role(proowner, 'USAGE') AND pg_has_role(heir, 'USAGE') LOOP
    EXECUTE format('ALTER ROUTINE %s OWNER TO %s', made, heir);
  END LOOP;
END $$;
