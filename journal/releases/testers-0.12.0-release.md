# The last test of 0.12.0's upgrade, stored data and first steps

A model that had not written the code followed the manual and the error messages. Each run was made once, on three or four cores of a busy machine, so none gives a figure for speed.
The programs were not kept.

## Declared versions

| Find | State |
|---|---|
| **A field was lost if a new version reused a name that the old build lists in `@Retired`, and the function down left it.** The old build's next write dropped it | Fixed for a table's version 0 |
| **After that fix, the same two mistakes still lost it** in events and timers, and from version 1 on in a class with a getter or `@JsonTypeInfo` | Fixed by a second change, which refused all 12 cases of this test. The [known issues](../../docs/known-issues.md) have the cases that its author found to be left |
| From version 1 on, any new field that was left in such a class was stored. The old build failed on that key, also after a rollback that reported success | Fixed by the second change. A field that has the name of the old class's getter is still stored, and nothing is lost |
| A versioned class's first getter, such as `isRich()`, got the build refused | Fixed by the second change |
| A consumer of some fields always waits if the event's class has `@JsonTypeInfo` | In the known issues |

**What held.** A topic had one of six pasts, such as an old writer that had stopped, or a rollback. Its function down was right, or left gems in one of five places. Five classes of consumer read it, and three forms of the event's class were tried.
No consumer read an event without its gems.

In the test kit, six threads called a command under ids, which emitted an event and set a timer. The fleet went twice through a deploy, `migrate`, a rollback and the old build's deploy, and a member was killed in each step.
After 4,352 calls, and 4,885 with the second change, every value, result, event, change and record of history was right. The old build refused the events of version 1.

## Large writes under ids

Forty threads rewrote values of 3 MiB under callers' ids, a fifth of them in transactions. The two shards' servers had heaps of 1 GiB. One leader was killed, and the next was paused for 4 s.
All 3,218 writes and their retries gave the right result, no call failed, and no server ran out of memory. The run does not show whether the cap on the bytes of waiting commits was reached.

## The upgrade from 0.11.1

This and the 48 cases below ran with the second change above. Each cluster had three coordinators, and either two shards of three servers and one, or two gateways to PostgreSQL 15 with no standby. It held 100,000 JSON values, some of up to 4 MB of bytes, history, changes, a consumer of events and timers.
Two members bought and traded under ids, and wrote down each call and answer. One was stopped and the other killed, and the rest followed [the manual](../../docs/upgrading.md).

The check first looked for every answered call in history and the feed. It then retried every id, and compared the answers, all values, the changes, the waiting timers and what the consumer had seen.

| | The bundled store | PostgreSQL |
|---|---|---|
| After the upgrade and more load | Right, in 11,529 calls | Right, in 5,175 calls |
| Old servers on the upgraded folders | All exit with the manual's message | The coordinators do, and the gateways wait |
| The new release after that attempt | Right | Right |
| The way back, from a backup after the members had stopped | Right | Right. One call that was neither answered nor stored ended as unknown, as the manual says |
| An old backup from under load, restored by the new release | Right once the lost calls had been retried | Not tried |

A retry of an old `update` threw `UnverifiedRetryException`, as the changelog says. The way back on PostgreSQL pointed to a page that says to leave the coordinators running, so the manual now lists its steps.

## The data of every release

`ReleasedDataTest` opens the folders and backups of 0.9.0, 0.10.0, 0.11.0 and 0.11.1, and the databases of 0.9.1 and 0.11.1. `LabTest` and `ReleasedReceiptsTest` go back to 0.7.2. Anything older has only samples.
All six cases of `ReleasedDataTest` passed when it was run alone, before the second change above.

So each of the 16 releases from 0.1.0 on stored 500 JSON values, numbers, a text, a large value and 300 transfers under ids, and its servers were then killed.
This release opened its folders, its backup and its database. **In all 48 cases every value was right, and every retry got its first result.**

`testing/jars` does not know the first three releases, so 3e353026, 5218d9f8 and 9ee0334 stood for them. A database of 6efbdbb, the baseline from before 0.1.0 was finished, does not open, since it lacks the column `halted`.

## The first steps

From a fresh clone with an empty Maven repository, `--help`, `demo`, `cluster up`, `run Hello.java` and `mvn install -DskipTests` did what the README says. So did `Hello` in a project of its own, and the README's `curl` once that program served HTTP.
A copy of the example outside the checkout passed its 19 tests, and its page's `curl` and Node commands gave the right answers. These ran before the second change above, and `demo` again after it.

## The pages

The changelog lacked the later end of leases in a mass silence, and the loads that got worse. The formats lacked three unused tags, and named an old revision of PostgreSQL's procedures.
A known issue still gave a rise in CPU that later runs had traced to the warm-up. Another said that 0.11.1 could drop a field of a lowered event, but that release cannot read what this one has stored.
Every test and program that those pages name exists. The changelog was compared with the commits' titles, the public API and the commands' options, and not with each change.

## Not tried

The upgrade with TLS, six replicas, a standby, members without gateways or Kubernetes. Migrations of Protocol Buffers or of a codec of one's own, or on PostgreSQL.
History, feeds, timers and times to live in the 48 cases, and data that several releases have written in turn. `examples/rolling-deploy/run`.
