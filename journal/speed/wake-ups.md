# Fewer wake-ups

## The problem

With 16 members, the engines used 7.7 cores at 300,000 operations a second and 10.2 at 1,200,000. So nearly all of their
cost did not depend on the operations. It depended on messages: each member wrote to a socket about 25 times a
millisecond, and most writes woke a sleeping thread. The profile was flat, with half of it in the kernel. Once about 70% of
the cores are busy, woken threads start to queue behind running ones, and that is where the tight limits are lost.

All figures are `tidewater` with 16 members and 2 million keys, on 26 cores of a 32-core virtual machine. **The same build
used 13.6 cores at 300,000/s in one run and 7.8 in another**, 20 minutes apart, presumably by what else the host was
doing. So settings were switched between the steps of one run, of 6 or 8 s each, and only those compare. Even then a
compaction or a collection moves a step by a core. These steps' records were not checked.

## Resting between turns

A thread that is parked on a timer, and not waiting on its sockets, is woken by no sender. What has arrived meanwhile
shares one turn, and its answers share writes.

| At 900,000/s | Cores | Members' writes a second | Read / write p99 |
|---|---|---|---|
| No rest, four steps | 13.5 to 15.1 | 405,000 | 0.6 to 0.9 / 5.4 to 7.3 ms |
| 150 µs after each turn | 13.7 | 316,000 | 1.3 / 6.0 ms |
| 300 µs after each turn | 11.0 | 285,000 | 1.8 / 6.1 ms |
| 500 µs turns at every node, commits 0.9 ms and rounds 2 ms apart | 8.9 | 268,000 | 1.7 / 7.6 ms |

A fixed rest costs most where there is least to spare: at 1,500,000/s, 200 µs put the read p99 at 1.9 ms. A rest that lasts
until 400 µs after the turn *began* fades out by itself as turns grow longer. Letting a local call end the rest takes one
wait of three off a forwarded read: at 300,000/s its p99 fell from 1.4 to 1.1 ms, for the same CPU.

| The chosen rule, alternately at 1,200,000/s | Cores | Read p99 |
|---|---|---|
| Without | 17.1, 17.6, 17.0 | 1.3, 1.8, 1.2 ms |
| **With** | 14.7, 15.1, 14.9, 15.0 | 1.6, 1.4, 1.3, 1.3 ms |

That was a quiet spell. We then feared that resting had cost the tight limits, which were being lost on reads, and compared again on
all 32 cores in a costly spell, at 1,000,000/s and three steps each:

| Gap | Cores | Read p99 | Write p99 |
|---|---|---|---|
| None | 21.7 to 22.4 | 2.9 to 3.7 ms | 10.4 to 12.5 ms |
| 250 µs | 21.8 to 22.2 | 2.3 to 2.4 ms | 9.4 to 10.0 ms |
| **400 µs** | 16.4 to 20.8 | 1.7 to 2.4 ms | 6.9 to 9.3 ms |

So near the limit it lowers the latency too. At 300,000/s it raises the read p99 from 0.4 to 1.0 ms. That is the price: CPU is bought with latency that the limits leave
unused. The last row of the first table is cheaper still, and was not taken because it leaves no room under 2 ms.

### Who must not rest

- **A caller that waits for each answer** would get one for each rest. Counting messages in a turn cannot tell it from a
  crowd, since four such threads also bring four. `Rests` counts changes of sender instead, and rests only at three or more
  for each gap. So resting never holds a node below 7,500 arrivals a second. Blocking callers in a busy fleet do wait for it.
- **A hot key with lambdas** was the surprise. Its reservations come one after another, each a round trip, and each waited
  out a rest: the write p99 of `hotkey` at 100,000/s went from 4.1 to 9.0 ms. An engine now skips the rest while writes queue
  behind a reservation.

## Rounds of replication

Rounds 2 ms apart, against 1 ms, alternately: 0.3 cores less at 300,000/s and nothing at 1,200,000/s, for 0.8 to 1.7 ms more of
write p99. The 2 ms version is commit 93c9128; 1 ms was kept then. A lone writer's round now starts at once.

## Both gaps again, measured better

Steps of several seconds were too few and too far apart for this machine's drift. So the settings were switched every 0.7 s, in turn, 13 to 20 times each,
and these are the medians. The store had [stopped stalling](../store/patches.md) by then. Reads are the forwarded ones alone, whose p95 is about the p99 of all reads.

| At 1,100,000/s: gap between turns, between rounds | Read p50, p95 | Write p50, p99 | Cores |
|---|---|---|---|
| 400 µs, 1 ms | 1.17, 2.09 ms | 3.9, 8.4 ms | 19.6 |
| 250 µs, 1 ms | 0.97, 1.73 | 3.6, 8.2 | 20.2 |
| **250 µs, 1.5 ms** | 0.95, 1.63 | 4.0, 8.6 | 19.8 |
| 250 µs, 2 ms | 0.95, 1.65 | 4.2, 9.3 | 20.0 |
| 150 µs, 1.5 ms | 0.81, 1.57 | 3.8, 8.8 | 20.9 |
| None at members, 1.5 ms | 0.73, 1.51 | 4.0, 9.0 | 21.5 |

That reverses our choice of 400 µs near the limit. At 300,000/s the shorter gap cost 0.8 cores and bought latency that nobody needed, so the gap is now the time in which four
senders come, between 250 and 400 µs.

| Also tried | Result |
|---|---|
| Answering each socket as soon as it is read | Read p50 0.04 ms lower, p95 no lower |
| Commits 0.9 ms apart | No change in reads; writes up to 0.4 ms slower |
| A local call does not end the rest | Reads slower at 300,000 and 1,500,000/s |
| All of the cheaper settings together, at 300,000/s | 10.1 cores against 11.3, with a write p99 of 6.4 ms against 4.7. The target is 7 |
| Members' collections out of step, and without pacing | No gain in two pairs of runs, though all 16 do collect within the same two seconds |
| Each engine pinned to a core, as a diagnosis | Its user time fell by a quarter. It otherwise changes core about 400 times a second. The lab does not pin |

## What is left

At 2,300,000/s an engine takes about 3,000 turns a second. Of its time, 27% is writing to sockets and 7% reading them, nearly all in the kernel's TCP, and 6% is cache misses in
the map of keys. No other method of ours reaches 2%. We suspected the owner of the hottest bank, but it serves 37,000 calls a second where the others serve 21,000 to 31,000, and turns as often.

At 300,000/s a member sends about eight messages a millisecond to fifteen peers, so hardly any share a write, however long it rests within the limits. Settings were switched every 2 s, five times each:

| Longest gap between turns; gap between rounds | Median cores | Read, write p99 |
|---|---|---|
| **400 µs; 1.5 ms** | 7.8 | 1.05, 3.6 ms |
| 550 µs; 1.5 ms | 8.0 | 1.17, 3.8 ms |
| 550 µs; 2 ms | 7.1 | 1.17, 4.2 ms |
| 700 µs; 2 ms | 7.1 | 1.17, 4.2 ms |

Single slots ran from 6.3 to 9.1 cores, so the saving is no larger than the drift. Longer rounds cost write latency near the tight limits, and were not taken.

## A lock that we had added

The bound on send buffers asked Netty's allocator for its size before every message, and that takes each arena's lock. It was
5% of an engine and 8% of a shard's thread. It now asks once in 64 KiB.

## No gain

| Change | Result |
|---|---|
| Writing to the sockets before the turn's commits are built, as well as after | The same p99 and CPU |
| RocksDB compacting after 12 files, not 6 | 0.66 against 0.72 cores, in different runs |

An earlier attempt, on a machine that had other work, had missed the gain from resting:

| Change | Result | Kept |
|---|---|---|
| At least 250 µs between the engine's turns (814362b) | Members' CPU 13.7 → 12.9 cores at 900,000/s, with the same p99. At 750,000/s the quietest stretch's read p99 stepped from 1.2 to 2 ms, apparently as it came on; that run's phases were not logged | no |
| RocksDB's, the compiler's and the collector's threads at idle priority | No difference in p99 | no |
| Replication rounds 0 or 1 ms apart, joining the next for 1, 2 or 4 ms | Write p99 8.6 to 11.4 ms, but read p99 varied as much, which it cannot affect | no |
| `Settled` rides with the next call (90dfb93) | One message in three fewer for a remote write. Members' CPU 3.32 → 3.28 cores, the mean of four alternating runs each: within the noise. At low rates it [saves a tenth](../testing/core-size.md#what-was-measured-and-stays) | yes |

At 250 µs most turns were already that long, so few rested.

## Not built

- **Read copies of hot keys that last one commit.** They would be free, since a write takes that long anyway. But even at
  1,200,000/s a member reads only its three hottest banks twice within 2 ms.
- **A computed home for unsticky keys.** It would save a look-up at the directory, but the directory's threads were 0.9 of 19
  cores on `unsticky`, and that workload already matches the peers. It would also be a second way to find an owner.
- **Several commits in flight for one key.** It would shorten the write p99, which hot banks set by waiting for two commits.
  The read limit is lost at about the same rate, so the sustained rate would not move.

## What the short steps hid

All of the tuning above was done on one machine, in steps too short to hold a large compaction. On a second machine the store's
disk stalled writes for seconds. [patches.md](../store/patches.md) has that story.
