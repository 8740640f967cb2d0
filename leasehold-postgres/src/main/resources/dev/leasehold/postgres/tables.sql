-- The tables of a new database. Format 1 has the same, but for the columns era, owner and owner_epoch.

-- IF NOT EXISTS would ask for the right to create a schema even where one has been prepared.
IF NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = 'leasehold') THEN
  CREATE SCHEMA leasehold;
END IF;

CREATE TABLE leasehold.store (
  only_row       boolean PRIMARY KEY DEFAULT true CHECK (only_row),
  -- A build that knows only older formats is refused. It becomes 4 when a table first keeps its history.
  format         integer NOT NULL DEFAULT 3,
  cluster_id     text,
  -- Changes with each restore, which shuts out the members that knew the data before it.
  lineage        uuid    NOT NULL DEFAULT gen_random_uuid(),
  -- A member has found that acknowledged writes are gone. Nothing is served until after_restore.
  halted         boolean NOT NULL DEFAULT false,
  horizon_millis bigint  NOT NULL DEFAULT 0,
  -- The highest of any purged row. They stand in for every row that is absent.
  purged_epoch   bigint  NOT NULL DEFAULT 0,
  purged_version bigint  NOT NULL DEFAULT 0
);
INSERT INTO leasehold.store DEFAULT VALUES;

-- The spare room lets a new version stay on its page, so that a commit writes to no index.
CREATE TABLE leasehold.rows (
  epoch                 bigint  NOT NULL,
  version               bigint  NOT NULL,
  newest_request_millis bigint  NOT NULL DEFAULT 0,
  commit_member         bigint,
  commit_sequence       bigint,
  -- Null while the row has a value, and never before its newest request.
  empty_since_millis    bigint,
  show_old_millis       integer NOT NULL DEFAULT 0,
  -- The table's name in UTF-8, the byte FF, and the key in UTF-8.
  key                   bytea   NOT NULL,
  ledger                bytea   NOT NULL DEFAULT '',
  value                 bytea,
  -- While a snapshot stays open, every old version of a row stays in the index, and each look-up
  -- and each check of uniqueness steps over all that have the same index key. So that key changes
  -- every 128 versions. The function make_rows keeps a key from getting a second row. The column is
  -- not generated, since a published table with such a column in its key takes no update.
  era                   bigint  NOT NULL DEFAULT 0,
  -- The member that claimed the epoch owner_epoch, or -1 once that has ended. It counts only while
  -- that is the row's epoch, so whatever raises the epoch without naming an owner leaves none.
  owner                 bigint,
  owner_epoch           bigint,
  PRIMARY KEY (key, era)
) WITH (fillfactor = 70);
CREATE INDEX rows_empty ON leasehold.rows (empty_since_millis) WHERE empty_since_millis IS NOT NULL;
-- A deleted key keeps its row for the retention, and a scan must not step over those. The expression keeps
-- the planner from taking the primary key for it. Alterations builds it in a database that is migrated.
CREATE INDEX rows_with_values ON leasehold.rows ((key || '')) WHERE empty_since_millis IS NULL;

CREATE TABLE leasehold.receipts (
  issued_millis bigint,
  key           bytea,
  request       bytea,
  receipt       bytea NOT NULL,
  PRIMARY KEY (issued_millis, key, request)
) WITH (autovacuum_vacuum_scale_factor = 0.02);
-- An erasure finds receipts by key. Alterations builds this in a database that is migrated. It is on
-- an expression so that no look-up of one receipt is planned on it, and reads all of a hot key's.
CREATE INDEX receipts_key ON leasehold.receipts ((key || ''));
-- A look-up finds a caller's receipt by name. In a request, the first zero byte follows the time, and
-- the name comes next. The sum keeps that look-up from being planned on the primary key.
CREATE INDEX receipts_name ON leasehold.receipts
  ((substring(request FROM position('\x00'::bytea IN request)) || key), (issued_millis + 0));
