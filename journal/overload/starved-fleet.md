# A fleet that is short of CPU

## The problem

A thousand members on one 32-core machine did not come back after every process was killed, even at 20,000 operations a
second. On separate machines, 24 of a thousand slow members lost their leases. [The throttle](overload.md) helped with
neither.

Most runs here are a quarter of that case: 250 members, 500,000 keys and 25,000 a second with `--faults kill-all`, on
8-core virtual machines whose speeds differed by up to two times. The release could not even load its keys there, with 200 or
250 members, in three runs of three. There was no one cause, but several loops, each of which made more work out of slowness.

## Waiting cost more than working

A profile of members that had done nothing useful for a minute showed no method of ours. An engine with any call open
ticked every 10 ms, mostly in the interpreter, and the 250 engines used 3.2 cores. The gap is now four times the usual lateness of
a tick, up to 150 ms (03d3aef). Pings, probes and resends grow further apart with the measured delays too (e0d43dd).

A cold engine also linked 167 hidden classes and loaded 179 others that the lab's archive lacked. String concatenation is now compiled
inline, and the archive is made by a member that has called (b673d71). These changes were measured together, not apart.

## Hold calls, or refuse them

Lowering the throttle's floor of 1,024 calls was the obvious cure, and was dropped on paper: a refused caller tries again
at once, and on a full machine that is the load. `Pacer` keeps calls in a line instead, where they cost nothing, while they
reach the engine's thread over 100 ms late on average. One build, with a switch, on three machines each:

| | Writes in 5 s at the end of the warm-up | Expired for recalls | Every key served at the end |
|---|---|---|---|
| No pacer | under 2,000; one run did not load | 75 and 174 | 0 of 3 runs |
| Pacer | about 19,000 and 20,000; under 1,000 on the slowest machine | 31, 35 and 117 | 3 of 3 |

That pacer also closed when 16 calls in a row took over a second. Review showed that callers who retry a dead shard
trigger this, and starve the healthy shards' calls in the same line. It now looks at the engine's lag alone (76c5ee8).

The throttle stays. With 4 members at five times their capacity, three runs each way, it answered 12 to 14 million reads in the
burst against 5 to 5.5 million without, though 0.5 to 0.6 million writes against 0.7 to 0.9. Without it, held writes fill the
in-flight limit, at which the lab sheds even local reads, so the comparison flatters it.

## Refusals that took a leader's whole turn

With all that, the thousand held 100,000 a second until `kill-all`, and then wrote next to nothing for 150 s. We suspected
claims that read cold rows. A cold row costs 5 µs, and RocksDB was 15% of the shards' threads. A fifth of their time went to
saying "busy". Each member kept up to 4,096 calls open at a shard and repeated each refused one, so one turn of reading
sockets took over 4 s, the leader was taken for stuck, and its successor got every call again: a dozen leaders in three minutes.

A member's `Window` now halves when it is refused, starts at 64 with a new leader, and grows with replies (7fc62b8). Servers keep
the fixed window among themselves, since a finish must not queue behind the prepares that wait for it. The same run then
passed, with no violation in 18.8 million operations, and answered about half of its calls from 30 s after the restart.

It still took 100 s to answer nearly all, a shard was reported stuck ten times, and writes stopped again for 20 s. That stop
was not explained. Raising the members' `nice` from 10 to 19 was tried on the smaller case: 3 elections instead of 6 or 7,
but 139 and 210 lost leases instead of 26 and 35, on machines that were also slower.

## Lambdas that livelocked

Every restarted member warms up on the same 200 keys, and we guessed that their lambdas collided. The logs said no: keys
with commands timed out as often. But the simulation showed that the livelock was real. With a round trip of 80 ms, 100
members made **one write in 120 s**. Each 20 ms reservation lapsed, and once the queue was a second long, each went to a call
that its caller had replaced by a resend.

A reservation now doubles, up to 320 ms, when a result comes late, and is not given to a call that is about to time out
(33b5ae5). All 100 finish within 12 s. That fix made ten slow lambdas a second hold the hottest bank all of the time, so commands
now pass queued lambdas (4e6640a). Errors of the steady thousand fell from about 2,000 in 5 s to under 100.

## Slow is not deaf

| Step | Expired for recalls, of 250 |
|---|---|
| Any release starts an owner's count anew (f2eac2f) | 31 to 117 |
| A recall also names the leader, which a first release had to search for | 11 to 81 |
| An owner gets four times as many recalls as the slowest recent release took, and its count restarts when its waiters withdraw (f0009f0) | 0 to 8, in sixteen runs |

The price is that an owner which really cannot hear the directory keeps its keys up to 4.5 s longer while others are slow.

Two other ways to lose a lease were closed: a long turn counted as a hang, and overdue calls ran their callbacks on the thread
that renews. One remains. An engine that handles nothing for 4 s stops renewing, and on the slowest machines up to 47 of
250 cold members lost their leases, mostly that way. One more run, on a slow machine with a profiler on the servers, failed to load its keys.

## A fix that broke takeover

Patience with a quiet owner grew with the usual delay of pongs, up to 1.5 s. Calls were still resent after 1 s, which started
the wait anew. So a member that had just started cold never gave up on a paused owner, and at 400 members a few keys
came back after 6.5 s, when their owners woke. Three thousand seeds had passed. Resends now wait for the patience (0bbe7b4).

## The second look: a shard that served nobody

The same case was run about 200 times more, up to 38 machines at a time, each with one build or setting. The measure is the share
of offered writes that succeed, in each 20 s after every member is back. Single runs mislead here: one machine's speed changed within the hour.

**Leases.** 0.2.0 lost 50 to 360 leases in a run, mostly to engines that seemed hung. We blamed a mark of progress that was too coarse, and made every
step count. Alone, that left 175. The [rehearsal](../speed/rehearsal.md) did it: the first calls' class loading now happens before the member has work.

**Less pacing is worse.** With the leases safe we hoped to drop the rule for lag. Without it, and also with a least window of 32 in place of
8, fewer than 2% of writes succeeded after two minutes. Shortening the wait in the line to 450 ms did not help. Refusing at once in place of holding, which
had been rejected on paper, was now tried. Those runs were among the worst, and two of ten failed to load their keys.

**A collapse.** After the pacer was made to wait 3 s before it acts, many runs stayed at over 80% errors for a minute or for good, as 0.2.0 does
more rarely. The members' engines were not even late. The shard's thread, with a seventh of a core, spent 65% of it on claims. Its queue
had grown past the 10 s after which a member gives a claim up, so it answered only claims that nobody wanted, while the members, lagging little, widened their windows.

| Step | Outcome |
|---|---|
| The shard drops claims that have waited 2 s | No collapse in 30 runs, most of them with the next two rows. But a test showed that wanted claims then came back at only 64 a second |
| A starved window also halves when most calls take over 1 s | It stayed at 2 to 4 calls when the machine could have carried all, only slowly |
| Writes to keys that the member already has pass the line | After 60 to 80 s, 22 to 44% of writes succeeded, against 1 to 30% without |
| Only the shard's rule, and a looser limit of 250 ms on lag | Two of three runs that loaded collapsed |
| **The shard answers "busy" to those claims** (a65571a), **and the window halves when most calls time out** (73da57c) | No collapse in 27 runs. A limit on lag of 100, 150 or 250 ms made no clear difference |

| Medians, in one round | Runs | Writes that succeed after 40 to 60 s | After 100 to 120 s | Leases lost | Failed to load |
|---|---|---|---|---|---|
| 0.2.0 | 9 | 9% | 50% | 222 | 1 |
| The last row's variants | 29 | 33% | 51% | 34 | 2 |

A last round, of the landed code on 13 machines against 0.2.0 on 12, gave 39% against 14% after 40 to 60 s, and 40 lost leases against 240. None of the 13 failed to load, and 3 of the 12 did.

So the fleet comes back sooner and surely, but it is not quick. What is left is CPU. Of a recovering member's time, the engine had 42%, the
lab's load 26% and the compiler 16%, and the engine's profile was flat. On all but the fastest machines this rate is about all that the warm fleet can carry.
