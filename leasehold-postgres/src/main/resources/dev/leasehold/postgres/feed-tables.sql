-- A feed's setting is in history_tables, under the feed's name.

CREATE TABLE leasehold.feed_entries (
  -- By the time of ageing.sql.
  filed_millis bigint   NOT NULL,
  feed_id      integer  NOT NULL,
  part         smallint NOT NULL,
  -- The era, the round and the key's version in 8 bytes each, and 8 more that make it unique. A cursor is a
  -- place, or the start of one.
  place        bytea    NOT NULL,
  -- As the table rows has it.
  key          bytea    NOT NULL,
  body         bytea    NOT NULL,
  PRIMARY KEY (feed_id, part, place)
) WITH (autovacuum_vacuum_scale_factor = 0.02);
CREATE INDEX feed_entries_key ON leasehold.feed_entries (key);
-- An erasure would not reach the samples in pg_stats.
ALTER TABLE leasehold.feed_entries ALTER body SET STATISTICS 0;

-- One row. Its key rises with each change, so the index leads to it at once, however many old versions a
-- snapshot keeps.
CREATE TABLE leasehold.feed_round (
  round    bigint PRIMARY KEY,
  previous bigint NOT NULL
);
