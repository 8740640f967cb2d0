CREATE TABLE leasehold.timer_queue (
  due_millis   bigint  NOT NULL,
  -- The key's Key.position, by which members share the work.
  key_position bigint  NOT NULL,
  token        bigint  NOT NULL,
  -- The transaction that put it. That means something only to the server on which it ran.
  writer       xid8    NOT NULL,
  failures     integer NOT NULL,
  -- As the table rows has it.
  key          bytea   NOT NULL,
  name         bytea   NOT NULL,
  command      bytea   NOT NULL,
  body         bytea   NOT NULL,
  PRIMARY KEY (key, name)
) WITH (autovacuum_vacuum_scale_factor = 0.02);
-- The expression keeps a look-up of one key from being planned on this.
CREATE INDEX timer_queue_due ON leasehold.timer_queue ((failures > 0), due_millis, key_position, (key || ''), (name || ''));
CREATE INDEX timer_queue_writer ON leasehold.timer_queue (writer);
-- An erasure would not reach the samples in pg_stats.
ALTER TABLE leasehold.timer_queue ALTER body SET STATISTICS 0;

-- One row for each queue: none of its timers is due before the floor, unless it was put after the snapshot.
CREATE TABLE leasehold.timer_floors (
  failing      boolean,
  -- Rises with each change, so the index leads to the row at once, however many old versions are kept.
  turn         bigint DEFAULT 0,
  floor_millis bigint NOT NULL DEFAULT 0,
  -- A server and a snapshot, as enter_3 gives them.
  seen         text   NOT NULL DEFAULT '',
  PRIMARY KEY (failing, turn)
);

-- The join makes PostgreSQL refuse every write through this view.
CREATE VIEW leasehold.timers AS
  SELECT leasehold.as_text(leasehold.table_of(key)) AS table_name,
         leasehold.as_text(leasehold.name_of(key)) AS key,
         leasehold.as_text(name) AS name,
         -- A timestamp ends in the year 294276.
         CASE WHEN due_millis < 9e15 THEN to_timestamp(due_millis / 1000.0) ELSE 'infinity' END AS due,
         leasehold.as_text(command) AS command,
         failures
  FROM leasehold.timer_queue, (VALUES (1)) one WHERE due_millis >= 0;
