# Testing 0.12.0's last features, the filters of receipts and the shorter check

This covers the changes from 0e351f05 to 3e5a20e6 in four places: versions of events and timers, ranks and metrics over HTTP, indexes in a move (P14), and `ReceiptFilters` (P6).

## Found

**A procedure that took effect was answered over HTTP with `not-run` and `retry: false`.** The new answer `wrong-type` looked for a `ClassCastException` under a `CodecException` anywhere among the causes,
before the check for `AlreadyAppliedException`. A retry through a build whose class of results fails a cast has just those causes. A client could have paid the reward again under a new key.
Now only a failure that changed nothing can be `wrong-type`. The case in `OnceTest` fails without the fix.

A cast that fails in reading a stored value is still called `wrong-type`, and the answer blames the right. Its outcome is true. It is in the known issues.

The manual said to keep the name of an event's class. The code compares the package too, and the manual now says so.

That cast, the renamed consumer below and the unchecked table of `HttpRanking` have been mended since. The write now marks its failure if it is the value that was set which cannot be cast (`WrongClass`).

## Tried, with nothing found

| What | How |
|---|---|
| Retries and queries in a move | `MovesThroughRestartsTest`: real servers, and three replicas in each shard, which crash in turn during `add-shard` and `remove-shard`. New members then repeat every request, also after a restore. It passed in four runs, as it was being shaped. It fails if `Archive.take` does not feed the filter. |
| The simulation | 2,000 fresh seeds: `--indexes --fault ELECT` (400 from 8810000), `--indexes --mirrors --fault CRASH_SERVER` (400 from 8820000), `--fault SNAPSHOT` (600 from 8830000), `--indexes --fault BACKUP` (300 from 8840000) and `--indexes --stop` (300 from 8850000). |
| The filters' rule | By reading: only `Archive.write` and `Archive.take` add a record to a period. A restart or a snapshot makes a new `Archive`, whose loaded periods have no filter. |
| Losing a field | An event that version 0 cannot hold is refused with no old build running. No consumer without versions reads version 1, whatever its class. A timer with a field that the function down left waits through an old build, and a new one runs it whole. The known issue about a renamed consumer remains. |
| Ranks | A right on another table, `write` without `read`, a withdrawn token, the OpenAPI document, the ends of each range, and an erased key. |

## Do the tests check less?

- `testing/check` drops no test. The lint's lane still runs the format check, Error Prone and Javadoc, and its failure fails the run.
- The 118 programs of `untimed.txt` no longer run code that C2 has compiled, and they see four processors. A search of their sources found no thread, sleep, kill or timed call. The 27 open ones are all marked `always`, so none can pass by missing its bug.
- A program's class path now has its whole folder. The two programs about absent classes compile and remove those classes by themselves, so that does not weaken them.
- `IndexCommandsTest` and the simulation's `Durable` are stricter. `FamiliesTest`, `BufferedCursorTest`, `SortedEntriesTest`, `LayeredIndexTest` and `TrustDiskTest` are as strict. `DeclaredVersionsTest` replaces a test of a bug with tests of its fix.

## Not tried

PostgreSQL's check of names, a filter that fills its memory on a real server, a period's end on a real clock, an index that is created or dropped during a move of real servers, and metrics beyond reading their code.
`HttpRanking` does not check that its ranking is of the table whose right guards it.
