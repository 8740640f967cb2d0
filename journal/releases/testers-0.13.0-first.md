# The first tests of 0.13.0: new bugs, and bugs in the fixes

All tests were model-run, on real processes on one busy machine. Three looked for new bugs in 0.12.0, for 45 to 55 minutes each. Six then tried to break the fixes.
Each find is a program in `testing/faults`, and [the table](bugs-0.13.0.md) says where it stands.

| Part | Time | Finds | Of those, new with the fixes |
|---|---|---|---|
| The core of 0.12.0 | 45 min | 3 | |
| Its clients and connectors | 45 min | 10 | |
| Its servers and tools | 55 min | 7 | |
| The level, the roll, `import`, a full heap | 28 min | 8 | 7 |
| Indexes and mirrors | 25 min | 14 | 7 |
| Outcomes and timers | 24 min | 5 | 4 |
| Declared versions | about 20 min of runs, after 30 of reading | 15 | 10 |
| HTTP and tokens | the same | 9 | 7 |
| The servers | the same | 3 | 2 |

**The fixes brought more bugs than the tests of 0.12.0 found.** Several lost data. Three causes came up again and again:

- One build spoke for all. A canary or a read-only service rewrote a value, or defined an index, by its own class.
- A new check guessed, and so refused sound data or passed unsound data.
- A new format or step reached a process of 0.12.0 by a side way, as in a move.

The second round of fixes, for those finds, has had no tester of its own.

## What held

- **The outside record check on 0.12.0:** four fresh seeds, with 4.1 million calls and 98 faults, lost or doubled no write and read no stale value. No run was clean. Seven reports were known bugs, and 38 were late calls on saturated cores, which show nothing. It has not been run on the fixed code.
- **An exact model of 0.12.0:** 96,000 writes in 11 runs, and 200,000 through resizing, `replace`, `grow`, rebuilds and restores.
- **The roll,** with kills, pauses and steps back, on the bundled store with TLS and on PostgreSQL without. The game's timeout was 40 s, so short stalls would not show. So did `add-shard`, a backup and eight indexes in mid-roll.
- **The servers:** 16 deletions of an outdated shard folder amid kills and pauses, moves and backups under 26 faults, and 500,000 topics. The fixes to parked commits, a failed server's exit, full merges, HTTPS and the limits on connections had no tester.
- **Retries** of 19 kinds of call under an exception's id, also beside 0.12.0. Refused sent commands stayed listed on both stores.

## Leads that nobody has run

Those that could lose data come first.

- `restore-key` and an HTTP `PUT` may lose a field that a canary's migration discards, as `import` did.
- `export` counts only its own table's timers, so an item that is sent between two tables' exports can be missing from a copy.
- `trust-disk` may undo `schema --codecs`, since the later copy of an entry is chosen without its kinds.
- `migrate --to 1` with only builds of version 2 running stores version 1 with no entry. A versioned build's moving setter is not recorded before the switch.
- `import --force` that once finds no member never looks again. That was seen once.
- A `PUT` wipes an omitted field inside an `Iterable`, a `Map.Entry` or a Guava multimap, on 0.12.0. JavaScript sorts a map's numeric keys, and the write-back stores that order.
- 0.12.0 restores a backup of level 0.13 with no warning.
- A kept refusal holds its sender's name and argument after the sender is erased. Kept refusals have not been through a backup or `add-shard`.
- A consumer whose cursor was never pinned may not be told `missed` if the time of keeping is raised after drops.
- An `OptionalDouble` that is NaN is in an index, and `where(2020)` on a `Year` finds nothing.
- `IndexBuild` ends a page by entries, so with values of 1 MB one read is 1.5 GB.
- `timers --count` can miss a timer that first fails while it counts. `Timers.cancel` of a timer that does not exist writes history.
- `status` says that the cluster is down between the steps of `add-shard`, and so does an old `status` after the level has risen. `replace --old` with an address that the cluster never had prints `Done`.
- The steps of a restore lose `receipt-retention`.
- Not tried: power loss, cut links during the operator's commands, expired certificates, and the fixes to declared versions on PostgreSQL.

## Second readers

The testers of the fixes read the tests that those had changed, and found none weaker but for these. `NodeTest` and `SchemaCommandsTest` no longer checked a message, and do again. `LostStepsTest` lost a case, which is now a known issue with a test.
`OwnCodecsPassForEachOther` now passes by a refusal, which leaves the tables of 0.12.0 open, as the known issues say. Tests that the second round of fixes changed have had no second reader.
