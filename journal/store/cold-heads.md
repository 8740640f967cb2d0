# Cold keys: only the leader reads

## The problem

A commit is checked against its key's head: the epoch, the owner and the version. Memory holds the heads of a few million keys, and a game stores ten to thirty times as many as it has players online.
On 0.11.1 a missing head cost three reads of RocksDB, one after another, on the thread that applies the log, on every replica and in every replay. A study on 3 to 8 busy cores found:

| 0.11.1 | |
|---|---|
| Cold reads; cold writes, among 30 million rows | 11,000; 4,900 a second |
| Followers, among 10 million rows | They fell behind unseen. Their backlog was bounded by bytes, and 32 MiB is 400,000 small commits |
| Failover after 40 s of that | 20.5 s |
| A leader, after all replicas were killed with cold files | 17 to 43 s. Loading heads was three quarters of the replay |

## The options

| Option | Verdict |
|---|---|
| Each replica reads an entry's heads side by side before it applies the entry | The study's trial: 29,000 writes a second on one replica, and failover in 0.1 s. Not built. Every replica still pays each read, warm commits wait behind cold ones, and a replay of 600,000 commits takes 10 s on a quick disk and 200 s at 3,000 reads a second |
| The same with `multiGetAsList` | Unusable. Its Java binding returns "absent" for a block that is damaged |
| A replay trusts that every commit in the log fitted | The study saved 2 s with it. It is wrong, since rejected commits are in the log too |
| Each replica notes its own verdicts in a side file | Not built. It helps a replay and no follower, and a claim needs the old head and not just a verdict |
| Heads in each snapshot | Not built. That is up to 512 MiB every 15 s |
| **The leader reads heads before it proposes, and each batch carries them** | Chosen |

## Why a logged head can be trusted

The leader tells what it knows when it appends, and earlier entries may still be on their way. So the step names an index that the leader had applied. A replica's `Heads` sees every change of a head, and so knows an index
since which no key outside its memory has changed. If the step's index is not older than that, a key outside memory is as the leader said. Otherwise the replica reads its disk, as it also does for the log of an earlier release.

With that comparison taken out, all five seeds of `ColdKeysTest` fail in their first round. The simulation has too few keys to lose a head. So we ran 150 seeds once with memory for a handful of heads, with two of three reads put off,
and with each logged head compared with the storage. Over 10,000 were used, and none differed.

A head is one byte if it is what its commit suggests, and a follower decodes them only when it lacks one. They are sent for warm keys too, because after a restart every key is cold.

## At the leader

A write whose heads are missing waits in the queue that reads already had, so requests for other keys pass it. That queue now has 32 threads in place of 3. The role's thread still reads for itself while that is quick, but a read of over
100 µs now costs it sixteen times its credit, so it waits for a disk at most 3% of the time.

A frozen buffer used to void every fetch under way, whose reads then fell to the role's thread. With 1,000 keys out that would have been a stall at each scan. Now only the keys that the buffer holds are voided.

## Followers that are slow anyway

Timers still cost each replica a look-up. So a follower now takes on only what it has lately applied in half a second, and says that it is busy beyond that. The first version weighed each entry as it was queued.
A role that turned slow had then already let 32 MiB in, which its test showed in one run of two. The queue is now weighed when the follower is asked.

A single slow follower still falls behind in the log, and the leader does not wait for it. If the leader then dies, writes wait until that follower has caught up.

## The rest of a restart

A start read and checked the whole log, 3.6 GB for 30 million rows, though the snapshot covers nearly all of it. It now checks eight of the covered files, and the others at 32 MiB a second afterwards, or when a follower needs one.

## Measured

One shard of three replicas on 8 cores of a quiet machine, with 10 million rows of 512 B that 0.11.1 had loaded. The tables were dropped from the operating system's cache every 0.5 s, and a driver on other cores sent to the shard directly,
with 2,000 reads or 4,000 writes under way. These are three alternating runs of each build. The later one has all of 0.12.0's changes to the store, its block cache among them, so **no change was timed alone**.

| | 0.11.1 | Now | Wanted, among 30 million rows |
|---|---|---|---|
| Reads a second, in seconds 1 to 4 | 10,400 to 12,900 | 33,600 to 35,500 | |
| In seconds 5 to 8 | 14,400 to 16,500 | 49,100 to 66,100 | 60,000 |
| Writes a second, in two spans of 7 s | 5,100 to 6,000 | 53,900 to 85,200 | 30,000 |
| The leader's thread, for each write | 86 to 95 µs | 10 µs, and 60 on its readers | |
| A follower's thread, and its disk reads | 64 to 70 µs; 4,000 B | 2.6 µs; 150 B | |
| A new leader after that load; the longest write | 0.3 s; 1.2 to 1.7 s | 0.1 to 0.2 s; 0.9 s | 2 s |
| A leader after all are killed, with cold files | 21.4 to 21.9 s | 7.2 to 7.8 s | 5 s |

The study's failover of 20 s did not show on 0.11.1 here. Its load was longer, and of first writes, which that leader fetched on three threads.

**The restart misses its target,** though it now replays over ten times as many commits. The JVM takes 2.5 s, about half of it to touch the heap, and the snapshot 1 s. The election and the replay take the other 4 s. Snapshots every 5 s
would cut the replay, at the price of more merging. The readers' 60 µs, for three look-ups of which one waits for the disk, are what limits both rates. One seek for all three records would be the next thing to try.

What the logged heads cost a warm commit was not measured.

### At 30 million rows

One later run in the same way, with another cluster at full load on the same disk. Nothing is slower than at 10 million.

| | Measured | Wanted |
|---|---|---|
| Reads a second, in three spans of 5 s | 64,000 to 73,000 | 60,000 |
| Writes a second, in three spans of 7 s | 58,000 to 69,000 | 30,000 |
| A new leader under that load; the longest write | 0.2 s; 0.9 s | 2 s |
| A leader after all are killed, with cold files | 6.8 s: 2.6 for the JVM, 1.2 for the snapshot and 2.9 for the election and the replay | 5 s |

The restart still misses. Not touching the heap would save about half of what is missing, but [first touches under load](../speed/jvm.md#memory-that-is-touched-for-the-first-time) are worse.

Those runs had left out the huge pages that the archive's script asks for. With them, three restarts at 30 million rows under 45,000 writes a second took 5.5, 5.7 and 5.7 s: 1.3 for the JVM, 1.1 for the log and the snapshot, and 3.2 for the election and the replay.
A profile of the start had 0.5 s in building all 42 commands of the command line, so a server now builds only its own. Unpacking RocksDB's library on another thread would save 0.15 s, but a start that fails early would leave its copy behind.
Snapshots every 10 s should save about 0.9 s, and would add half to the writers' work under any steady load, so they were not taken.
With the smaller command line, two restarts at 10 million rows took 4.8 and 5.4 s, of which the JVM had 1.0. **So the 5 s are met only when the last snapshot is young.**
