# 0.9.0 as a new user, and on older data

A model-run tester who wrote none of the code followed the manual, opened earlier releases' data, and ran earlier fault programs.
It adds to [the check of clients' records](final-check-0.9.0.md). The commit was b016b856 unless another is named.
Three or four of these checks shared three cores at any time, so nothing here is a timing.

**None showed a loss or a wrong answer.** One step of the manual failed: `mvn install -DskipTests` stopped at the format check of a fault program.
e9b740b7 mends that. The install below had the same file formatted.

## The manual

| Step, from a fresh clone | Result |
|---|---|
| `./leasehold demo` | 47,227 operations, no violation. It passes on 04785b23 too |
| `cluster up`, then the README's `Hello.java` twice | `70 30` each time, on 04785b23 too. There, SIGINT left no port open |
| `mvn install -DskipTests`, into a repository with no Leasehold in it | Passes |
| `mvn -f examples/game-service package`, against those jars | 15 tests pass |
| Every request of `examples/README.md`, on `cluster up` | As described, with the statuses 400, 409, 410 and 422. A repeated purchase or bid pays once, the auction closes by itself, and a mock of billing gets one post |
| The three blocks of `docs/deploying.md`, unedited: the archive, TLS and PostgreSQL 15 | The same answers, without billing. `status` exits with 0 |
| `examples/rolling-deploy/run` | After 18,205 turns the database agrees with the players' books |

## Older data

Each release's own member and servers wrote 3,000 JSON records, 20 byte values of up to 512 KiB, and 401 requests with ids: transfers, commands and a refusal.
They deleted or erased 50 keys, and from 0.6.0 wrote two that expire. Then the servers were killed.

0.9.0 had to read every value, give each retry its first answer, refuse a reused id, export the right number of keys, and take writes.
On folders and databases it was then killed, and checked again. The folders were of one coordinator, a shard of three replicas and a shard of one.
The old release's backup was restored into one shard. PostgreSQL 15 was behind a gateway, and kept its coordinator's folder.

| Written by | Folders | Backup | PostgreSQL |
|---|---|---|---|
| 0.8.0, 0.7.2 | Whole, from the log alone and with snapshots | Whole | Whole |
| 0.7.1, 0.7.0, 0.6.0, 0.5.0, 0.4.1, 0.4.0 | Whole, from the log alone | Whole | Whole |

The data of 0.8.0 and 0.7.2, without snapshots, opens on 04785b23 too.

The tests cover older data by [a sample of each format](../../docs/formats.md#stored), not by release:

| Data | Samples are of the formats that began in |
|---|---|
| Raft folders, and the coordinator's log and snapshots | 0.1.0, with additions of 0.4.0, 0.6.0 and 0.7.0 |
| The bundled store's records | 0.1.0, 0.3.0, 0.4.0 and 0.9.0 |
| Backups | Both versions; the second began in 0.7.0 |
| PostgreSQL | All four versions, and four further revisions of the second |
| JSON values | Bytes that 0.3.0 wrote |

Some tests also run the jars of 0.7.2 or 0.8.0, for codecs, receipts, tables' entries, callers and gateways.

## Fault programs

Of the programs that showed faults of earlier releases, 111 ran once each, those on losses and wrong answers first. 102 passed.

| Did not exit with 0 | Judgement |
|---|---|
| `DeployMisplacesFields`, `DeployRewritesKnownFields`, `UnknownFieldsLost`, `ClaimedMailDuplicatesNewField` | Outdated. Each ends at a right refusal of a changed class, so its later cases do not run |
| `RemountedCoordinatorsReviveOwner`, `UnmountedCoordinatorsDisownTrueFolders` | Outdated. One needs empty coordinators to begin by themselves, and the other reads `NAME.started`. [Their replacements](../attempts/fixed-fault-programs-0.8.0.patch) pass |
| `ImportAfterUpgradeSkipsLines` | Outdated. Its 0.4.1 is refused, and told to upgrade to 0.7.2 first |
| `UpgradeCorruptsFollowerLog` | Outdated. It rolls from 0.5.0, which may no longer run beside this release. It ended while waiting for an upgraded server, whose log was not kept |
| `CopyAndOriginalBothServe` | Probably short of cores. Five rounds lost nothing. In the sixth no put returned within its 10 s, which include the gateways' start. No round had both gateways ready. One more run, with less beside it, passed |

### After the release

70 programs, nearly all on outages and overload, ran on c7e377cf. Some may have been among the 111. They shared two cores with a build, tests or
one other program, so a pass says less than it would on the four cores that each expects. 66 passed.

| Did not exit with 0 | Judgement |
|---|---|
| `FullHeapEndsStoreThreads` | **A bug.** The game fills a direct member's heap of 128 MB, and lets go. All puts of the next 45 s fail, and the member is live but not ready. It showed again with the two cores to itself. Two runs of a copy that prints its threads recovered at once, so it depends on timing. [Fixed in 0.9.1](../bugs/full-heap-loses-dial.md) |
| `F87` | Known, as `FiveReplicasWaitForZone` |
| `MigrationBehindVacuum` | Outdated. It calls a procedure of 0.3.0, which the migration now drops |
| `SlowStore` | Outdated. It waits for the shard to be ready before it opens the relay at the shard's listed address. A copy that opens the relay first passes, with no failed write |

## Not checked

- Data written by the programs of 0.1.0 to 0.3.0, beyond the samples.
- `ReportSlowsCalls`, `LongBackupAlwaysFails`, `ShortStatementTimeout`, `SlowEraseStopsWrites` and `StartFillsConnections`, unless they were among the 111. Their names were not kept, so others may be missing too.
- PostgreSQL with direct members or a standby, across an upgrade.
- A first build with no dependency downloaded, another JDK than 17, Docker, Kubernetes and systemd.
