-- A row for each table that has kept its history, and for each feed.
CREATE TABLE leasehold.history_tables (
  name           bytea   PRIMARY KEY,
  id             integer NOT NULL,
  -- These four are the HistorySetting.
  revision       bigint  NOT NULL DEFAULT 0,
  era            bigint  NOT NULL DEFAULT 0,
  keep_millis    bigint  NOT NULL DEFAULT 0,
  since_millis   bigint  NOT NULL DEFAULT 0,
  -- The records of this era that were filed by then count as dropped, even if some are still there.
  horizon_millis bigint  NOT NULL DEFAULT 0,
  -- Where the purge goes on.
  purged_era     bigint  NOT NULL DEFAULT 0,
  purged_millis  bigint  NOT NULL DEFAULT 0,
  -- Of a feed: for each part, the place of the last entry that has been dropped.
  dropped        bytea[] NOT NULL DEFAULT '{}'
);

CREATE TABLE leasehold.records (
  version           bigint   NOT NULL,
  era               bigint   NOT NULL,
  -- By the time of ageing.sql, but never before its own or the key's previous record.
  filed_millis      bigint   NOT NULL,
  time_millis       bigint   NOT NULL,
  table_id          integer  NOT NULL,
  -- Its index among the writes that share the version.
  place             integer  NOT NULL,
  procedure_version integer  NOT NULL,
  kind              smallint NOT NULL,
  argument_status   smallint NOT NULL,
  -- As the function record_key writes it.
  key               text     COLLATE "C" NOT NULL,
  request           bytea,
  procedure         bytea    NOT NULL,
  argument          bytea,
  undo              bytea    NOT NULL,
  -- Keys as the table rows has them; and all their versions, and then their lives. Both are null if there is none.
  partners          bytea[],
  partner_numbers   bigint[],
  PRIMARY KEY (key, table_id, version, place)
) WITH (autovacuum_vacuum_scale_factor = 0.02);
-- The sum keeps a look-up of one key from being planned on this.
CREATE INDEX records_filed ON leasehold.records ((table_id + 0), era, filed_millis);
-- A pending list would now and then make one commit do the work of thousands.
CREATE INDEX records_partners ON leasehold.records USING gin (partners) WITH (fastupdate = off)
  WHERE argument IS NOT NULL AND partners IS NOT NULL;
-- The view finds all other names by the primary key.
CREATE INDEX records_by_name ON leasehold.records (leasehold.as_text(decode(substr(key, 3), 'hex')) COLLATE "C")
  WHERE ascii(key) = 92;
-- An erasure would not reach the samples in pg_stats.
ALTER TABLE leasehold.records
  ALTER request SET STATISTICS 0, ALTER argument SET STATISTICS 0, ALTER undo SET STATISTICS 0,
  ALTER partners SET STATISTICS 0;

CREATE VIEW leasehold.history AS
  SELECT leasehold.as_text(t.name) AS table_name,
         r.name AS key,
         r.version,
         r.place AS index,
         to_timestamp(r.time_millis / 1000.0) AS time,
         ('{put,delete,compare_and_set,update,procedure,expire,erase,restore}'::text[])[r.kind + 1] AS kind,
         leasehold.as_text(leasehold.request_name(r.request)) AS request,
         leasehold.as_text(nullif(r.procedure, '')) AS procedure,
         r.procedure_version,
         leasehold.as_json(r.argument) AS argument,
         r.argument AS argument_bytes,
         ('{kept,erased,too_large}'::text[])[r.argument_status + 1] AS argument_status,
         ARRAY(SELECT leasehold.as_text(leasehold.table_of(p)) || '/' || leasehold.as_text(leasehold.name_of(p))
               FROM unnest(r.partners) p) AS partners,
         coalesce(r.partner_numbers[: cardinality(r.partners)], '{}') AS partner_versions
  FROM leasehold.history_tables t JOIN (
      SELECT key AS name, * FROM leasehold.records WHERE ascii(key) <> 92
      UNION ALL
      SELECT leasehold.as_text(decode(substr(key, 3), 'hex')) COLLATE "C", * FROM leasehold.records
      WHERE ascii(key) = 92) r
    ON r.table_id = t.id AND t.keep_millis > 0 AND r.era = t.era AND r.filed_millis > t.horizon_millis;
