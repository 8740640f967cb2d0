# Work leaves a machine that is slow but alive

## The problem

In a run of 400 members, some of the store's machines lost over a quarter of their CPU to other tenants, and no shard's lead moved. A slow leader still sends its heartbeats, so Raft sees nothing.
The lab's `slow-leader` stops a leader for 90 ms in every 100. With three members and 3,000 calls a second on four busy cores, its lead stayed for all 40 s. The p99 of writes went from 29 ms to between 94 and 709 ms, and that of reads from 12 ms to over 70.

Only two things moved a lead: RocksDB's buffers filling or hanging (`Role.isStalled`), and a log's write of 10 s, which ends the process. Nothing compared one machine with another.
An owner did give its busy shared keys away for lack of CPU (`Slowness`), but not for its link.

## What was built

| Part | Rule |
|---|---|
| `DelayWatch` | Every replica pings each peer about every 150 ms, on the Raft thread. A ping says how long its receiver has taken to answer, and what the sender's own delay is |
| A replica's delay | The round trip that the quickest majority has seen of it, or the time of its log's writes if that is longer. Each is the mean of 20 samples, less the worst two |
| Slow | Over four times the best peer's delay plus 6 ms, and then over half of that for 4 s |
| `Succession` | A slow leader hands over to a follower that is so much quicker. Its steps get 300 ms, and the later ones four round trips more, since the usual 50 ms could never succeed. A failed attempt waits four times its own length |
| Coming back | The preferred replica must be under half of the bar for the usual ten calm seconds |
| A cause that only a leader meets | The replica goes on reporting the delay with which it lost the lead, for 1, 4, 16 and then 64 minutes. If it is still slow after 10 s as a follower, that memory is dropped, since the cause's end will show |
| An owner's link | Its grade of `Slowness` includes the round trip of its lease's renewals, beyond 30 ms |

The memory is also what stops a group from flapping when every replica is slow as a leader: the lead goes round once, and then no peer looks quicker.

## Measurements

`SlowServerKeepsLead` has six servers and one member on four cores of a busy machine, at 500 writes a second. The leaders of the shard and of the leases turn slow for 25 s. Each figure is one run, and no write failed in any.
The usual write took 1.0 to 1.2 ms, with a p99 of 2 to 8 ms. The program starts two JVMs for `status` on the same cores during the later seconds, which the usual figures lack.

| Writes from 10 s on: median, p99 | Before | Now | The first 10 s now |
|---|---|---|---|
| It runs for 10 ms in every 100 | 44, 95 ms | 1.1, 8.7 ms | 8.2, 134 ms |
| All that it sends is 200 ms late | 494, 880 ms | 1.0, 6.7 ms | 417, 952 ms |
| Each sync takes 300 ms | 1.1, 6.5 ms | 1.1, 5.0 ms | 1.3, 225 ms |

So the median is back to the usual. The p99 is two to four times that run's usual 2.1 ms, where the aim was twice, but this machine is too busy to tell.
**A slow disk cost nothing before,** since the two followers commit without their leader until it is 2,048 entries behind. The hand-over itself costs one slow sync. It is there for a disk that falls further behind, and for the leader's reads of cold rows. Neither was measured.

With all three of a shard's servers slow for 30 s, in each of the three ways, the lead never moved. Nor did it move for slowness in 24 runs that overloaded servers and members on shared cores, by up to ten times.
In the simulation, an owner whose link adds 60 ms has given its busy key away within 8 s, and before that it kept it.

## A slow leader that was never done

`SlowServerKeepsLead` failed now and then with a slow link, always for the lease group. A hand-over first waited until no proposal or confirmation was under way.
But that leader confirms its own lead every 250 ms (`Assurance`), whether or not calls are held, and a round took 200 ms. A confirmation that is asked during a round starts the next at once, so a gap came about once a second.
The step had 0.9 to 1.1 s, and a failed attempt put the next off by four times that. In one traced run two attempts failed, and the lead moved after 16.8 s. Silences that the leader logs for the renewals which it holds can do the same.

Now a slow leader gives that step 300 ms. It then stops proposing, waits until what it has proposed is committed, and urges its successor. Calls that are left over are repeated there, as after any election.
Pausing `Assurance` alone would have left every other role's own work to do the same. A longer step would hold renewals for most of a lease.

On four busy cores, the lease group's lead then moved after 5.8 to 6.2 s in ten trials of ten with that link, and after 5.2 to 5.8 s in 13 of 13 with a tenth of the CPU. No write failed.
`SlowLeaderTest` shows it in the simulation, and fails without the change at 200 and 260 ms. The model of Raft had no hand-over until then, so one seed in 15,000, whose leader turned slow, ended in a `NullPointerException`.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| The leader times its followers, as its heartbeats could | A throttled process sends only while it runs, and has its answer within the same slice. It would find itself quick |
| The role's queue, or the time of commits | Load raises those too, and moves with the lead. An overloaded shard would change leaders and lose its caches for nothing |
| A thread that times its own sleep, or the kernel's figures of steal and throttling | They miss the link. The second is also for Linux only, and differs between versions of cgroups |
| Members report slow leaders | They cannot time a follower's disk, and 400 reports would need a quorum of their own |
| A median of the samples | It misses a process that is stopped for under half of its time |
| An owner's round trips to the store | A member that only forwards has none, so with a distant store every owner would look slower than its callers |

## What did not merge

The plan was for one mechanism to replace `Vitals`, `Effort`, `Pace`, `Precedence`, `DiskWatch` and `Slowness`. On reading, they have other jobs. `Vitals` is the record behind `/ready` and the metrics.
`Effort` and `Pace` bound what a follower takes on, and `Precedence` keeps votes from splitting. `DiskWatch` must work while Raft's thread hangs in a write, which this cannot. `Slowness` compares members, which share no group.
Only the rule for a stalled leader merged with the new one. **So nothing was deleted, and the server grew by about 400 lines.**

## Wrong guesses

- **A renewal takes one round trip.** The coordinator confirms them in rounds 25 ms apart. Counted in full, they made one pause of an owner move a key in `DeployTest`. So a link is noticed only from about 50 ms.
- **One bar is enough.** With half of its CPU a replica hovered about it, and its verdict came and went.
- **A hung leader can simply hand over.** It then followed, and a follower with a hung disk does not exit, so `HungLeaseLeaderStays` failed. A replica that led when the write began still exits.
- The lease group's leader keeps the lead on a slow disk while it logs nothing. No call waits for that disk either.

## What still stands in the way

- A quarter of the CPU, lost in slices of 25 ms, is a mean delay of about 3 ms, which is under the bar. The bar is there for machines that are busy for good reasons. No run on separate machines has tried a lower one.
- A cause that only a leader meets is tried again after each memory, at a cost of about six slow seconds.
- A slow owner keeps the keys that its own players use, shared keys with under about 16 calls a second, and busy markets.
- Gateways and PostgreSQL's servers are not compared.
