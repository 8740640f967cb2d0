# Running the checks side by side

## The problem

CI took 57 minutes on 32 cores, because it ran `mvn verify`, the examples and the fault programs one after another, with one JVM for each
module's tests. The goal was 20 minutes, with no check dropped. All of the work is only 96 minutes of CPU: the tests mostly wait for leases
and elections. The server's 82 classes alone take 18 minutes in a row.

## Options

Only the last was built, so the others have no timings.

| Option | Verdict |
|---|---|
| `mvn -T` with `forkCount` | A module waits for the tests of those that it depends on, so most would wait for the server's. The simulation would take all cores from tests that have timeouts |
| Five fixed lanes, with 8, 6, 6, 8 and 4 cores | A review's plan, which it estimated at 15 to 18 minutes. It fits one size of machine, and a lane that ends early leaves its cores idle |
| Run the 49 `timing` programs after landing | It drops a check: that they compile |
| **One queue of lanes, and a set of four cores for each worker** | It is one `xargs`, and the same code on 2 cores and on 32. Four cores are what a fault program needs |

Three smaller choices:

- **The network namespace is around each test JVM, not around Maven.** Surefire fetches its provider, Spring Boot 3 and the oldest Jackson only
  when tests run. A Maven with no network would have needed a list of things to fetch first.
- **Nothing lists what runs.** Modules come from the tree. Surefire's executions come from the log of the build, which skips exactly those that
  `mvn verify` runs. Afterwards each test class must be in a report. The one list, of the five long lanes, decides only the order.
  The same rule for fault programs found a helper, `Limited`, that nothing used.
- **Old releases are built from the history** by `testing/jars`, for JUnit and the fault programs alike. They are in no public repository,
  and jars in Git would add RocksDB's binaries for each release.

## Figures

Each is one run. The machine was shared with other builds and tests, and its load was 25 to 45 during the first run and up to 160 during the second.
Both ran `.ci/run` in a fresh clone with an empty Maven repository. The serial count is of `mvn verify` on the first run's Java sources, which passed in 50:37 on four shared cores.

| Lane | Tests in a row | Tests in lanes | Time on 32 cores | A later commit, on 28 cores |
|---|---|---|---|---|
| Build and lint | | | 2:04 | 1:41 |
| `server` | 658 | 658 | 10:37 | 10:22 |
| `postgres-tests` | 468 | 468 | 6:57 | 7:33 |
| `lab` | 93 | 93 | 4:35 | 5:22 |
| `sim` | 403 | 403 | 3:21 | 3:24 |
| `testkit` | 232 | 232 | 1:43 | 1:37 |
| `spring`, on two versions | 62 | 62 | 1:28 | 1:15 |
| `compatibility`, with the oldest Jackson | 296 | 296 | 0:53 | 1:05 |
| `core` | 515 | 515 | 0:43 | 1:14 |
| `audit`, `protobuf`, `processes` | 69 | 69 | 0:15 | 0:22 |
| `examples` | Not part of it | 14 | 2:39 | 4:12 |
| 59 fault programs, added up | | | 36:12 | |
| **All** | | **2,810** | **12:41** | **13:00** |

Two of the lab's tests are skipped either way, since Valkey is not installed. The first run passed. The second had two failures, in
`SlowStoreTest`, which runs on the simulated clock, and in a test of `TableTest` whose expected outcome a change to the engine had outdated.

The build and the server's lane are the whole time. That lane's two JVMs were both busy to the end (1,209 s of classes in 637 s), so ordering
its classes could gain half a minute at most. Splitting it could gain two minutes, since all lanes add up to 8.7 minutes for each of the eight sets.
Neither was done. Split it first if CI nears 20 minutes again.

On two cores the lanes run in a row, so expect more than their sum, which is 69 minutes on four cores each. No whole run was made there.
On two shared cores, and not as root, the build (2:44), the examples (3:49) and the lab (7:33) passed, and so did three small modules.

## A quick check, and what the full one waits for

By 0.11.1 the full check took 25 minutes, mostly for 272 fault programs. A redesign needs all of them, so they stay, and `testing/check quick` stands beside it. On four cores the simulation's
lane alone took over ten minutes, nearly all for 5,800 seeds and for the test of the checker's search. So the quick check runs a twentieth of the seeds, and leaves out classes that are tagged `long`.
In the server's module 87 of 145 classes take under 3 s each, and 34 s together, while the whole takes 1,750 s. On eight cores of an idle machine the quick check takes 7:39, where the aim was 6:00. The build with its lint takes 2:35 of that, and the simulation 4:23.

Each fault program also asked the launcher for its class path, and compiled itself. That took 1.3 s and 2.3 s, with 11 s of CPU. The check now asks once, and runs `javac` with the quick compiler, in 2.0 s with 3 s of CPU.

One run, on a machine with a load of 60, recorded each lane's CPU. It does not count processes that were killed and never waited for.

| Lane | Time | Cores used, of its four |
|---|---|---|
| `server` | 14:50 | 0.8 |
| `postgres-tests` | 13:12 | 0.9 |
| `upgrade` | 10:55 | 1.1 |
| `compatibility` | 10:15 | 2.2 |
| Fault programs of over a minute | | 0.3 to 1.1 |
| Fault programs of under 20 s | | 0.7 to 2.0 |

So the check mostly waits, and the way under 20 minutes is to run more at once: four JVMs in the first three lanes, or sets of three cores. Neither has been tried, since both change the conditions of tests that have timeouts,
and that must be judged on a quiet machine. `LabTest` took 20 minutes in that run, in one JVM, and should be split first.

## Lint as a lane, and lanes that need no cores of their own

The full check had grown to 27:11. Its eight sets of cores held about 197 minutes of lanes after a build of 2:35, and most lanes used one core of their four.

| Change | Measured, on four cores of a busy machine |
|---|---|
| The lint runs as a lane, in a copy of the sources | The build that all lanes wait for takes 0:44 instead of 2:35. The lint takes 3:27 beside them |
| The seven earlier releases are built side by side, and only for lanes that use them | Not timed. They were built in a row, at about 45 s each, before any lane of a fresh clone began |
| Each folder of fault programs is compiled once | About 2 s less for each of 270 programs |
| 118 programs that only make a few calls are *untimed*. Their JVMs use the quick compiler and a small first heap | Two of them took 55 and 32 s of CPU, and 39 and 19 with that compiler alone. A server was ready 1.4 to 4.8 s sooner with the small heap, since ZGC commits its first heap, which is 2 GiB on a large machine |
| Each two sets also run one untimed lane at a lower priority: those programs, `sim` or `compatibility` | All 118 passed with three at a time on four cores, partly while builds starved them. That is six times as dense as the check runs them |
| `server` and `postgres-tests` get three JVMs | `postgres-tests` passed in 10:25 while other loads filled its cores. It had taken 12:19 |

I had guessed that the short programs sleep, and could simply run two to a set. They used 3.2 of their four cores, nearly all to start JVMs. It is the long lanes that leave cores idle.
A class-data archive was not tried: programs put folders at the start of their class paths, which it does not allow. The parallel collector saved the simulation 4% of its CPU, and was left out.

By these figures the sets hold about 120 minutes of lanes, so the whole should take about 17. That is an estimate.

**The quick check still misses its six minutes on eight cores.** Its lanes add up to about 48 minutes of CPU: 17 for the simulation, 10 for the lint, 6 each for `server` and `core`, 5 for `testkit`, and 4 for the rest.
That is six minutes with no core ever idle, so expect about seven. What is left is to run less: six classes of `core` and `testkit` take 25 to 100 s each and are not tagged `long`.

## The simulation's heap

Before 0.9.0, the simulation's test JVMs reached 12 to 17 GB, and `SlowStoreTest` and `SlowingStoreTest` each overflowed a heap of 4 GB.
The product did not leak. The checker's search made all successors of each position at once, and each had a copy of 1,500 keys' states.
[Its replacement](../bugs/search-missed-an-order.md) had ended that by the release, but nobody had measured again.

| Run, on two shared cores | Heap | Result |
|---|---|---|
| `SlowingStoreTest`, with the old search put back | 1 GB | Out of memory, with 160,298 positions and 965 MB of `int[]` |
| Both tests, as they are | 1 GB | They pass. `SlowStoreTest` has at most 336 MB after a collection |
| 128 seeds on 64 threads, as on a large machine | 2 GB | They pass, with at most 607 MB after a collection |
| The `sim` lane | 2 GB | All 469 tests pass in 26:23. The JVM's resident memory peaks at 1.9 GiB |

That module's test JVMs now get 2 GB. The other modules keep the JVM's default, and were not measured.

## What went wrong

- **The first run started no test.** Surefire sets `JAVA_HOME` to the folder of the `java` that it is given, so the script that makes the network
  called itself for ever. It looked like a kernel that hangs in `exec`.
- **Lint passed on code that fails it.** After a `-Dquick` build, Maven finds all classes up to date, and Error Prone sees none of them.
  `mvn verify` has the same gap. `testing/check` cleans first.
- **`-Dquick` did nothing in `MAVEN_OPTS`.** The JVM gives it the empty text, which Maven takes for unset.
- **The first guard missed a planted class.** It searched the sources for `@Test`, and the class spelled out the annotation's package. It now reads
  the compiled classes, which also shows an inner class without `@Nested`. These were planted too, and each fails its own lane alone: a failing test,
  a JVM that halts with status 0, a test that hangs, a module that the parent does not name, and a script with an unquoted variable.
- **One stack trace pushed its test's name out of the summary,** which kept only the last 100 lines. It now leaves out the frames instead.

## The first full runs with untimed lanes

On a quiet 32-core machine 42229c2d passed in 26:27, with the earlier releases already built. The aim is 20 minutes. `testing/check quick` took 6:57 on eight cores, where the aim is 6; its lint and its simulation each took over 6.

- **All lanes but one had ended after 21:06.** `UnseenPauseServesStaleValue` then ran into its limit of 400 s. A member's warm-up had gained a timed wait, and under libfaketime's faked monotonic clock that never ended.
  The lane passed all the same, since a program that is marked `timing` may miss its check. It now sets `FAKETIME_FORCE_MONOTONIC_FIX=1`, and shows its bug in 16 s.
- **`FullMachineStarvesServers` ran into that limit too,** in both runs. Its lab printed nothing after the first ten seconds of load. Run alone, it reaches its check on both this code and 0e351f05. We guessed that it needs its cores to itself, but it took 112 s beside a build.
  On one core instead of two, its output began as in those runs. The lab waited over a minute for the starved members' reports, and only then told them when to stop, so the load that starved them went on: twice the planned calls. Cores are slower when the whole machine is busy.
  Without faults, the lab now announces the end before the load begins. On one core the load then took 47 s instead of 82, and the run reached its check after 193 s instead of 250.
- **On a busy machine the `sim` lane took 46 minutes.** Each sweep of seeds loaded all classes anew, until the JVM's cache of code was full and it stopped compiling. A seed then took five times as long. One loader now serves all sweeps, and the lane took 12:44 on the quiet machine.
  We first suspected Lincheck's agent, but seeds ran at full speed after its test.
- **A program in `untimed.txt` still has its calls' timeout of 3 s.** `ReorderedDefaultGoesUnnoticed` failed by that once, while other work overloaded the machine.
- **A later run took 20:58.** The sets hold about 160 minutes of lanes, of which the timed fault programs are 95, at one core of their four on average. Running two of those to a set would save the most, but their verdicts depend on spare cores.
  The lint now runs among the untimed lanes, which takes five minutes off the sets.

## Before the release of 0.12.0

With those mends the full check passed in 19:28 on 040cd1f3, and in 20:46 on adf0b1eb beside some other work. The earlier releases were already built. The quick check was not timed again.
Running the lint among the untimed lanes would save about a minute, by estimate. That was taken back, since `ReplicaGroupTest`'s burst of entries fails when its leader is starved.
