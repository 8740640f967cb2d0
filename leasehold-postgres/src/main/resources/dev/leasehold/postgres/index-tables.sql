-- Entries can be made again from the values. So a table that a restore has left out or cut short is made
-- anew, and so is one that an earlier release's dump was restored around.
IF revision < 15 OR to_regclass('leasehold.index_entries_pkey') IS NULL
    OR to_regclass('leasehold.index_entries_order') IS NULL THEN
  DROP TABLE IF EXISTS leasehold.index_entries;
  -- Each index also has a row with an empty key, which says how far it is built. Its entry is the byte FF
  -- and the last key that was done, or FFFF once all are. Until it expires, its builder is presumed at work.
  CREATE TABLE leasehold.index_entries (
    -- As the function index_id gives it.
    index_id       bigint NOT NULL,
    -- When the value expires, or 0.
    expires_millis bigint NOT NULL,
    -- As the table rows has it.
    key            bytea  NOT NULL,
    -- Bytes that sort as the fields do, and then the key's name.
    entry          bytea  NOT NULL,
    PRIMARY KEY (index_id, key)
  ) WITH (autovacuum_vacuum_scale_factor = 0.02);
  -- The sum keeps a look-up of one key from being planned on this.
  CREATE INDEX index_entries_order ON leasehold.index_entries ((index_id + 0), entry);
  -- An erasure would not reach the samples in pg_stats.
  ALTER TABLE leasehold.index_entries ALTER entry SET STATISTICS 0;
  PERFORM leasehold.adopt('{index_entries}', '{}');
END IF;
