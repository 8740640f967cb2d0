# One keeper for each kind of attached record

## The problem

Commits attach receipts, history, entries of feeds and timers to their keys. `Attachment` was a good seam between members and stores, but behind it each kind was wired in by hand.
A review found the timers' types in 53 files of the whole product. In `server/store` alone 21 files named timers. `Leader.handle` had a branch for each request, `ShardState.apply` one for
each step, and moves, backups and restores each knew what every kind needs. Indexes are next, and earlier features had gone wrong exactly where they met a move, a backup or an erasure.

## Options

| Option | Verdict |
|---|---|
| One object for each kind | A command that reads a backup, and the storage itself, must know a record's key and period without any shard. So one object would be half empty for them |
| **A `Kind` with no state, which makes a `Keeper` for each replica** | Chosen. A keeper takes on its requests through `Leading` when its replica leads, so there is no third interface |
| A package for each kind | Not done. Nearly every class would have to become public, and two people were changing the package at once |
| A map of handlers for the log's steps, as for requests | Not needed. The shard's own steps are tested first, and the rest are rare |

The work after an erasure was history's, with feeds as a special case. It is now a kind of its own, `ErasureMarks`. Each keeper only says how to find and erase an erased key's older records.
Receipts then joined it in 40 lines.

## Result

Timers were converted first. In `server/store`, 11 files now name them, down from 21. Seven are the timers' own, and one is the list `Kinds`. The other three use `Summary.hasTimers`: `Summary`,
whose old layout is positional, and `Backups` and `Resumption`, which pass that flag on. `Leader`, `ShardState`, `Rows`, `Records`, `ShardCargo`, `ShardRole`, `BackupSource` and the storage no longer do.
The step changed no format, and no test but one of a wait for an older release.

The count for the whole product fell by only those ten. The members' side, the gateways, PostgreSQL and the methods of `Store` were not touched.

## What an index will still need

- A keeper's own state goes in `Summary.kept`, which snapshots carry. Moves, backups and `trust-disk` do not. They carry `HistorySetting`s, under which feeds already travel,
  so an index's definition should probably be one too.
- A new constant of `Storage.Index`, for reads in order that freeze no buffer. `Kind.groupOf` finds a key's few entries on the role's thread, as it does timers.
- `Keeper.write` is not given the key's old value. An index that must remove its old entry has to keep that in a record of its own.
