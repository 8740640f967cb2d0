# Many owners at once, and a rolling restart

## The problem

With 40 of 400 owners dead, their 200,000 keys took 5.1 to 5.5 s to become writable against a goal of 3.3 s, reads took up to
1.8 s, and all other keys queued behind them. [scale-out.md](../speed/scale-out.md) has those runs.

The comparisons below use 224 members on 14 machines, 168,000 operations a second and 22 victims. That leaves 37,000 orphans on each
of 3 shards, about as in the full case. They are single runs. The machines' clocks were stepped to agree within 2 ms first. They
had differed by 122 ms before, which is more than the 10 ms by which a single owner had missed its goal.

## Where the time went

We expected the directory, and sampled every server's threads and counters five times a second. By then a recall round no longer
looked at every wait or sent thousands of recalls to the dead (f2eac2f), parked calls were no longer resent by the hundred thousand
(e0d43dd), and one waiter's grants went out together (f0009f0). The directory had granted every key 3.2 s after the kill, with no
thread over 65% busy. Those three changes were not measured apart.

The limit was each shard's one thread. It was full for 0.9 s with the direct reads, and then for 1 to 1.5 s with claims and commits.
The profile was flat: RocksDB's reads were a fifth to a third, and about as much went to touching new memory for huge batches.

## Options

| At the shard's leader | Writable after, killed and paused | Other keys' write p99 | Longest read |
|---|---|---|---|
| Everything as it comes | 4.8 and 3.6 s; again 4.6 and 3.9 s | 260 to 758 ms | 0.5 to 1.2 s |
| 128 reads a turn, 512 claims in the log | 4.8 s, killed only | not taken | not taken |
| 256 and 1,024 | 3.8 and 4.3 s | 95 to 103 ms | 0.9 to 1.1 s |
| **256 and 2,048, and a waiting claim's resend is dropped** (da353e4) | 3.8 and 3.6 s | 105 to 142 ms | 0.6 to 0.9 s |

The resends were new: once commits pass claims, a member takes the claims for lost. They were a third of all claims in the third row.
With 7 victims, 12,000 keys a shard, the last row gave 3.09 s and reads of 266 ms. So the goal is a matter of keys for each shard.

RocksDB's row cache would let the direct read do the claim's costly part before the lease ends. In a benchmark of 333,000 rows a
second look-up fell from 4.5 to 1.2 µs, and a first rose from 4.9 to 5.6. It cannot be had: RocksDB refuses to delete a range
while that cache is on, which is how receipts expire, and the first full run died of it.

A claim and a commit in one step was not built. It changes the store's interface and the wire, and saves a third of the steps.

At 400 members and the same 8 server machines, 10 shards on 5 with the coordinator on the other 3 recovered from 40 kills in 3.6 s.
Eight shards on all 8, shared with the coordinator, took 4.2 s.

## The rolling restart

The guess was that leaving members stall their keys, or that new JVMs' compilers starve the old. With the quick compiler alone the
longest wait was the same (1.7 s against 1.8 s), though the p99s fell by a third. We then logged every call over 100 ms with its
caller's age.

The long waits are the **new member's own calls**, in the second in which its players return. In the worst half second of four
steps, 68 to 93% of slow calls came from processes under 9 s old, and the twelve longest, up to 1.2 s, from one of them on the
slowest machine. The first step, in which members only left, had no call over 314 ms. A new member gets its full rate at once, knows
no owner and has no connection, and runs in the interpreter. We did not separate those three.

Nothing was changed for it [until later](../speed/rehearsal.md). On these machines even a steady minute has
waits over 100 ms.

## The lab's own share of p99

In a steady run at 400 members, four seconds in five had a write p99 of 15 to 20 ms, and every fifth about 40. That is the second in
which the lab collects every member's report and has each repeat some writes. It was left as it is.

## The last runs

With 20 shards on 10 machines, 40 of 400 owners were replaced in 3.4 to 3.5 s, and errors fell from 134,549 to 1,208. Part of that is
the hardware: the release's run had 6 shards on 6. The rolling restart got worse in one way, with 33 errors where there had been none.
At least 21 were calls that the pacer of one cold member held and then turned away.

A first run with 345 steady seconds was lost. Its records did not all reach the checking machine, probably for lack of room, and the next
test had overwritten them before that was seen. The one host whose summary had been read showed no false expiry in ten minutes. The run was
repeated with 45 steady seconds.

Doubling the shards gave 1.74 times the writes on 2-core machines with one replica each, and on 0.2.0 gave 2.1 times on 8-core machines with
three each. The method changed as well as the code, and the halves differed by 38%, so this does not show that the code scales better.

## 46 violations that were the lab's

With the clocks set, the thousand members' records were checked with 10 ms of allowance where 150 had been used, and failed. Every
printed example was a write of one member. Each record file reads the wall clock and then the monotonic one, and that member had been
descheduled in between: its file's offset was 16.1 ms below those of the other files of its host. The checker already took a host's highest
offset when there was one host, and now does so for each of several. The same records, with the same 10 ms, then had no violation.

## Where the rest goes

For 0.3.0 we timed each grant and claim, and sampled every machine's threads, with 40 of 400 owners lost. Leases end between 2.5 and 3.0 s.

| Tier | In the half second after that |
|---|---|
| Directory | Its leaders' threads were nearly full. The profile was flat, and mostly cache misses: finding the key 19%, waking its waiters 9% |
| Shards | A machine's two leaders and four followers took 1.5 cores, and its tunnel was 70 to 80% busy |
| Members, 16 to a machine | Full. Engines waited three to five times as long as they ran |

A fleet's first takeover is its worst, since all of its JVMs compile that code at once: in the first second the compilers took as much CPU as the engines. In one run
three takeovers in a row took 4.4, 3.5 and 3.7 s. In the last two, the grants were in by 3.2 s and the claims by 3.3. The
keys that came last were shared ones that a member on a slow machine had won, and that the others then waited for.

Waiting had a cost too. Each survivor looked at its 555 parked calls every 10 ms, and dialled each dead owner four times a second. Ticks are now
rarer with many calls waiting, pings back off, and a direct read ends when the store answers, not at the next tick (97c69f7). That did not move the recovery time.

With 8 members to a machine and 20 of 200 lost, on the same servers, it was 3.09 s. So nothing was built to grant keys ahead of an
expiry: it changes the log and the wire, and would only relieve the directory.

## The directory's share, again

`DirectoryBench` runs one partition's leader and follower with no Raft and no sockets: 2 million keys, and 200,000 waiters for 40 of 400 owners.
The machine was busy and runs differed by up to half, so the follower's column, whose code did not change, is the control.

| Thread CPU and allocation for each key | Leader before | Leader after | Follower before, after |
|---|---|---|---|
| Parking a waiter | 1.69 µs, 970 B | 1.37 µs, 828 B | |
| From the expiry to its grant | 3.42 µs, 1,027 B | 2.20 µs, 578 B | 0.87, 0.70 µs |
| Releasing | 1.60 µs, 1,315 B | 1.25 µs, 1,130 B | 1.05, 0.76 µs |

Against the control, only the second row's time has clearly fallen, by a fifth. Nearly all of it is cache misses on objects made seconds earlier.

- The leader applies its own entry as it made it, without decoding. Alone that saved 150 B a key at the takeover and 310 B a grant, and no time that could be seen.
- An orphan is proposed without a look-up: any change to its key would have ended its wait. Lining orphans up by waiter reads one field, not a chain of four objects.
- A round of recalls prunes 4,096 waits, not all. One could take 50 to 200 ms just as the lease ran out, which this benchmark does not show.

At 2.2 µs, 200,000 keys are 0.44 s on one partition and 0.11 s on four, so a fleet of 400 needs four or more to stay within 3.3 s.
They can now be added while it runs. Promising keys ahead of the expiry would leave one message for each waiter, not one for each key. It was again not built: a promise
must be taken back when the owner turns out to be alive, which is a new log step, a new snapshot field and a new way to hand a key out early.

With real processes, 400 bare members and four partitions on the same 8 cores, the last of 200,000 keys was granted after 3.57 s. That still misses 3.3 s.
