# Checking every operation of a run

## The problem

A minute at the goal rate is 60 million operations, and each must be checked: per-key linearizability,
at-most-once writes, and strict serializability of transfers. A general checker searches for an
order, which is exponential in the number of overlapping calls. Transfers make it worse, because they
join keys, so the history cannot be split by key. Porcupine, given 60 s, could not decide a real
history of 8,358 operations in which transfers had joined 300 keys.

## Let the values name the order

The lab chooses the values, so they can carry what the search would look for. Every value and every
answer holds a balance, a **count** of the key's writes, and a **digest** of those writes.

| What the value carries | Why it was not enough, or was chosen |
|---|---|
| The count alone | It orders the answers, but cannot say which write a version came from. A write that ran twice hides behind any other of unknown outcome. |
| The count and the last writer's id | It names one unheard write, but not two in a row, and a killed owner loses a whole batch of answers. |
| A chained hash, and a log of every run of the function | Exact, but it trusts a record from inside the system under test, and a Lua script or SQL function cannot write that log. |
| **The count and the exclusive or of the writes' 64-bit tags** | The difference of two digests is the set of writes between them. One write is a look-up; several are a linear system over the unknown writes, solved by Gaussian elimination. SQL and Lua can compute it. |

Only the last was built; the others failed on paper.

With the order given, the rest is linear:

1. A counting sort groups the calls by key, at 4 bytes of heap a call.
2. For each key, in parallel: the answers must form one chain of versions, each step made by real
   writes, once each. Each version then gets the earliest time that its calls allow, and the key is
   linearizable exactly if that is never after an answer that showed it.
3. Single-key calls fold into bounds on the key's transfers. What is left is a graph of transfers
   alone, checked for cycles and by the same earliest-time rule. A transfer that only one key shows
   is placed after the other key's final read, so a torn transfer needs no rule of its own.

A refusal carries the state that it saw, and is checked as a read.

**Where it is not exact.** A run of several unheard writes is matched against the 48 unknown writes
sent nearest to it. If there are more and none match, only their number is checked, and the verdict
says for how many writes that was so. Within such a run the order is open, so an overdraft between
two of them would pass. A key's check stops at its first violation.

## Epochs and tenures

Callers cannot see a fenced write that was accepted or an early grant, unless one of them happens to
look. So each store replica's record is checked for an epoch that goes down (P3), and each member
records when it began and ceased to serve a key and how far its lease ran. No other member may be
granted the key, or serve it, before the earlier of those two ends (P5). A paused member records
"stopped" late, which is why the lease's end is needed. A grant's time is known to the millisecond.

## Recording

Rows of fixed size go into memory-mapped files, under `/dev/shm` where there is room. There is no
lock and no system call for a row, nothing is written back to the disk that the servers sync, and the
kernel keeps the pages when a process is killed. A write's row is complete before the write is sent.

| Measured on a shared 32-core virtual machine, single runs | |
|---|---|
| Recording a read (48 B) | 180 ns |
| Recording a write and its outcome (96 B) | 350 ns |
| Checking 102 million generated operations on 2 million keys, 15% writes; 6 cores, 4 GB heap | 15 s |
| The same, with half of the writes transfers | 27 s |

I expected about 20 ns for a row. The cost is proportional to the row's size, which points at the
first touch of each page. It comes to 2% of a core at 100,000 operations a second, so it was left.

## Agreement with Porcupine

Porcupine (commit 55508eb) was given a model written separately: a plain store of several keys with
receipts, in which each attempt is one operation and an unknown outcome never returns. The harness is
not in the repository.

| Histories | Both accept | Both reject | Disagree | Porcupine undecided |
|---|---|---|---|---|
| Generated by `RandomHistory`, 15 to 60 calls on 2 to 5 keys, no bug | 1,000 | 0 | 0 | 0 |
| The same with one of its six bugs, 1,000 each | 0 | 6,000 | 0 | 0 |
| The same with a few times, values or outcomes changed at random | 2,639 | 2,361 | 0 | 0 |
| Real runs of Leasehold (with a killed or paused owner), PostgreSQL and Valkey; 4,000 to 32,000 operations | 4 | 0 | 0 | 3 |
| Those runs, changed at random | 71 | 77 | 0 | 60 |

Porcupine had 5 s for each set of keys that transfers join. The three real runs that it left
undecided were all `trades`: two of Leasehold, which this checker accepts, and one of Valkey, which
it rejects. So for transfers, the agreement rests on the small histories and one PostgreSQL run.

The checker's first catch was in the lab itself: connections to Valkey hung, and it reported the
transfers that they left half done ([peers.md](../speed/peers.md)).
