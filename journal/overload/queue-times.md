# Answers say how long they queued

## The problem

A member must start fewer calls when a queue grows, and must not when the store is only slow. Its calls' times look the same in both cases. `Admission` guessed from a usual time, leaps and levels,
and [`Credit`](closed-loop.md) from late timers. So a store that slowed by degrees failed calls. One owner's queue was not seen at all, since the others' quick answers hid it.

## What was built

| Part | Rule | Replaces |
|---|---|---|
| `TurnDelay` | A message has waited for the last turn, this one, and as long as wake-ups are late | `Lag` |
| `QueueTime` | Servers add that and their reads' queues to each reply, `ReplicaGroup` the time of refusals, and owners pass the sum on with their own | `usualNanos`, leaps, levels |
| `CallWindow` | No limit until four answers in five have queued too long for 500 ms. Then each answer moves it, by Little's law | `Admission`'s window and `Credit` |
| `OwnerLanes` | An owner that reports a queue gets a window, which its writes pass before their shard's | |
| `BytesUnderWay` | One budget for a member's own calls, of which each lane in use is sure of an equal share | Six budgets |

The allowed queue is 80 ms plus 800 ms over the root of the window. With a fixed one, a delay that fewer calls do not shorten would take a busy member down to two calls.
One guess remains, for a store that reports nothing: timeouts narrow the window, but not below 256.

The owning half still has its own budgets: for loads and commits, waiting jobs, transactions' keys and loans. So do direct reads. They were not merged. `rpc/Window` stays too, since it also holds claims and the directory's calls.

## What failed on the way

| Version | What showed it | Change |
|---|---|---|
| Close only if every answer is slow | With one call in 100 passing the queue, the model answered 1% of its capacity | A quick answer outweighs only four |
| Take half of the excess off for each answer | At five times capacity the queue was still 687 ms long after 5 s | Go at once to twice what fits |
| An owner's lane begins open | Each turn of the owner was longer than the last, and it lost its lease before the lane closed | It begins at the calls that are out |
| A write leaves that lane when its owner is silent | One long turn passed for silence. The lines emptied, and with its next pong the owner got 1,500 writes, then 4,700, and lost its lease | Not while the lane has a line |
| A server reports only its turns | From cold, reads took 1,394 ms and reported 45. They waited for their rows | Those queues report too: 249 ms of 265 |
| A starved engine starts one call more than it has out | Calls to a dead shard held up the others, and a pause of 1.5 s failed calls | 16 more, and a line that forms in a pause is a burst |
| Reads wait longer before they ask a second party, by the known queue | 120,000 errors against 151,000 from cold, but 1,648 answered writes against about 2,800 on a full machine. One run each | Dropped |

We blamed the last failures of a store that takes 2.5 s on keys that moved. A trace showed another cause. After a second the transfer was sent again, its copy asked for the loan that the first still had, and the lender fenced the key.
A transaction is no longer sent again while its caller finds the shard late too.

## Each change's own gain

In the simulation, which is exact for a seed. `FullMachineTest` charges CPU for turns and messages.

| Change | Without | With |
|---|---|---|
| A crowded owner's keys are read at the store | 40 of its writes failed | None |
| Few cold keys are taken behind a queue | 1,900 of 4,900 reads failed | None |
| No second copy of a transaction while the shard is late | 29 of 2,500 calls failed | None |
| A write that waits for a lease gives its bytes back | A large write to a healthy owner waited over 500 ms | It does not |

On four cores of a shared machine, with the servers' sessions at nice 4 to mimic their share at full size. **Each cell is one run.**

    ./leasehold lab run tidewater --cold --members 16 --keys 80000 --rate 12000 --seconds 20 --member-jvm=-XX:ActiveProcessorCount=32

| Errors of 240,000 | `-XX:TieredStopAtLevel=1` | Stock |
|---|---|---|
| 0.8.0 | 97,000 | |
| The windows alone | 99,000 | |
| And cold keys yield, and reads' queues report | 34,000 | 178,000 |
| And a starved engine starts slowly, in its first form | | 151,000 |

The windows alone gained nothing there. At full size that version claimed 8,000 keys a second and committed 1,000: taking keys was a second open loop, which no window counted.
These runs took two keys at a time behind a queue. By arithmetic a busy member with 125,000 keys would then need ten minutes to get them, so it is now a share: 20 ms over the queue's time.
Taking as many as one round wants failed 247 reads in the simulation, since a full store answers in bursts.

## On 32 cores

**Each cell is one run,** on a quiet virtual machine, and the columns had different machines. 0.7.2 was not run again: it collapses in the first, and cannot load the second.

    ./leasehold lab run tidewater --tuned --members 400 --keys 2000000 --rate 20000 --warm-up 45 --seconds 100 --faults mixed --seed 9201
    ./leasehold lab run tidewater --tuned --server-weight --members 1000 --keys 2000000 --rate 40000 --seconds 40 --faults mixed --seed 9201
    ./leasehold lab run tidewater --tuned --server-weight --members 400 --keys 400000 --rate 60000 --warm-up 20 --steady 2 --faults long-overload --seed 9201

| | 0.8.0 | New |
|---|---|---|
| 400 members: errors; false expiries | About 32,000; stopped at a time limit before its check | 30,100; 0 |
| Of those, around the killed shard | About 20,000 | Nearly all |
| 1,000 members: errors; false expiries | 76,500; 0 | 66,800; 0 |
| Overload: the best calls and writes a second | 579,000 and 75,000, from `--rate 30000` | 803,000 and 80,000 |
| The same in the worst 5 s at three times that | 1,059,000 and 41,000 | 1,754,000 and 46,000 |
| False expiries in it | 10 | 1, and 1 with an earlier version |

No checked run had a violation or an unserved key. So 0.8.0 had already ended the collapse, and the first two rows show no gain. Their faults also differ, since `mixed` draws them as time goes by.
Both had their last errors 5 to 20 s after the shard was back, by reports that lag up to 5 s and with a member killed meanwhile. So the goal of 5 s is not shown.
Under overload, reads from the heap carry the total. Writes fell to 58% of their best in the worst 5 s, and kept 80% over the minute. Why one lease was lost was not found.

The fleet shape from cold, `--members 128 --keys 640000 --rate 96000 --seconds 40`, failed 2.28 million calls of 3.84 on 0.7.2. The windows alone failed 2.67 million, and 1.22 million with `-XX:TieredStopAtLevel=1`.

The healthy shard's calls under `trades` were run only small: 8 members at 3,000 a second on four cores, with one of two shards paused for 5 s. Their read p99 rose from 5.9 to 117 ms, and over 1% of their writes failed. That misses the goal.

## What is left

- **`FullMachineStarvesServers` still shows, and may be worse.** 0.8.0 answered 6.7% of its writes in one run, and the new code 2.5 to 3.2% in five. No lease was lost in any. In the measured 15 s the members are still compiling, and
  their own work waits 250 to 350 ms. The allowed queue's second term was raised from 400 to 800 ms because, once they were warm, a run with 1,000 ms answered about twice the writes at the same latency. 800 itself was not run there.
- **Probes are an open loop.** In a simulation that left each server three messages a second for each member, and whose callers alone filled the cores, probes and their answers took all of it, and no write was answered. `FullMachineTest` expects such a case to fail.
  Fewer probes would find a new leader later, so nothing was changed.
- **One hot key's backlog narrows no window.** [Waits for a key](../bugs/one-keys-wait-taken-for-a-queue.md) counted as queue time when the runs on 32 cores were made, and no longer do. What that costs an overloaded key was not measured.
- **The fleet shape from cold is worse than on 0.7.2.** In three alternating runs on 32 cores the final code failed 3.38, 2.60 and 2.49 million calls, against 2.31, 2.46 and 1.81. It lost 3, 1 and 1 leases, against 0, 4 and 0.
  None had a violation. So the gains on four cores did not carry over. The cause was not traced, and 0.8.0 was not run.
- **`BusyMemberLosesLease`.** Among 1,500 busy threads on one core, the keeper's thread waits longer for its turn than a lease lasts. Java on Linux cannot raise a thread's priority without flags and privileges.
- **A dead shard still costs the other's calls under `trades`.** By the code, transfers that began before the outage was known keep their healthy keys locked, and a thread's later writes to those keys wait behind its held transfers, as P9 asks. That was not traced.

## Sixteen busy members

Their rates have not fallen. These are three alternating runs on 32 cores, with `--members 16 --warm-up 20 --seconds 10`, and none had a violation. The host was busy during the first of 0.7.2.

| | 0.7.2 | 0.9.0 |
|---|---|---|
| `saves --tuned --keys 64000 --rate 600000`: calls a second | 591,000, 585,000, 600,000 | 595,000, 600,000, 595,000 |
| Its errors | 89,000, 153,000, 0 | 46,000, 0, 54,000 |
| `tidewater --keys 200000 --rate 750000`, which all held: write p99 | 11.1, 7.6, 7.6 ms | 8.5, 8.2, 7.6 ms |
| Its cores | 23.6, 22.5, 22.2 | 22.8, 22.9, 22.8 |
