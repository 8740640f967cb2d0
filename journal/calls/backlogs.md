# An owner with a backlog

**Problem.** With [batches](batches.md) a transfer cost its owner under 4 µs in a rig, yet 16 real members held only 80,000 a second in `market`, and answered ever fewer as more were offered.
Calls were refused while the median answer took 11 ms, and nobody knew why. The aims were 300,000 within a p99 of 25 ms, the same within 20% with ids, 100,000 for `market-flat` and 200,000 for `hotbank`.

## How it was measured

- **Real processes:** `lab sweep` with 16 members and two shards on a quiet machine of 32 cores, as shipped, so the owner has a heap of 256 MiB. The warm-up was 24 s, and steps had 3 or 4 s. Each cell is one run, with its history unchecked.
  A scratch build counted jobs, followers, look-ups and commits, and async-profiler sampled the owner in one step.
- **The rig:** [paired-rig.patch](../attempts/paired-rig.patch), which has both. It now has two shards, can make the owner late by the CPU that it has used, and runs several builds in one thread in turns of 50 ms.
  On a busy machine single figures vary by half, and the ratio of two builds by about 4%.

## Four ways in which a backlog fed itself

| What happened | How it showed | Change |
|---|---|---|
| **A late caller looked every call up.** Others' newer names had raised its keys' marks, and the library's ids were judged by the same mark. The look-ups came one after another, so it stayed late | In the rig, 9 of 16 members had a latency of a second and were refused, while the rest had 12 ms. With no caller's id at all, none fell behind alone | The ledger has a second mark, for the library's ids |
| **One turn took the whole backlog.** Its batch filled up, the next call queued at the busiest key, and all after it became jobs too. Their objects left the cache and filled the heap | At 150,000 offered: 40,000 jobs a second where there had been 4,000, 82 ms between sending a commit and hearing of it, and 20 collections a second | `Arrivals` takes 256 calls a turn, and a call follows an earlier one that waits for a full batch |
| **With an id on every call, the first came back.** A key forgets its names when it rests | After a pause of 200 ms the rig looked up a third of its calls and more, and never caught up | `RestedNames`. The same pause now costs 1,900 look-ups, and is over in a second |
| **A commit left at 64 KiB a turn.** A busy owner's turns take milliseconds, so a larger commit took longer, and the next was larger still | 33 ms for a commit of 6,000 calls, while no thread of the store was busy for over 15% of the time | A link writes eight pieces in a turn |

I had expected the limit on calls, or the busy lane's patience. Neither was involved until the owner had already fallen behind.

Slices needed three rules. A member's own calls pass the backlog, or they would pile up in the heap that the owner needs. The wait in the backlog is reported as a queue. And a message about a loan or a reservation waits for the calls that came before it.

Since own calls pass, they come in bursts, and a bank's owner took such a burst of its own players for a market. Its callers then widened their windows, and the loans filled its heap. A market is now judged by other members' calls alone.

## What each change does to the cost

These are the owner's CPU for one transfer in the rig, each beside the build before it.

| Change | `market` | `market-flat` | `hotbank` | `market`, all ids |
|---|---|---|---|---|
| The second mark | +3% | +1% | +3% | |
| Together: calls that bring loans run in series; a series lasts 5 ms, and others' calls may come between; cool keys join the market's commit | −3% | −13% | −20% | |
| `ArchiveCache` as a ring behind a table of hashes | | | | −21% |
| **Not kept:** [prefetching a batch's keys](../attempts/prefetch-keys.patch) before it is sealed and when it lands | −3% | −3% | −4% | |
| **Not kept:** that, and prefetching the keys of the next 32 calls | −4% | −8% | | |
| **Not kept:** no atomic step around the user's function | −3%; +4% with JSON | | | |
| **Not kept:** no look on the agenda for a key that a series opens | −4% | +1% | | |
| **Not kept:** no [padding](../speed/compilation.md) | −12% | −11% | | |
| **Not built:** a value is encoded once for a commit. This is a bound, with the encoding left out | −5%; −23% with JSON | | | |

The last would let a call that sets a value which its codec refuses pass unseen, or fail the calls after it. A call's outcome would then depend on its company.

**Cool keys.** A transfer on one shard used to [keep out of a market's commit](../store/unshared-commits.md) that spans several, so that a dead shard locks no key of a market that has none there.
It now joins if its lead has lately met a key that keeps meeting other shards' keys, and the commit has not waited 100 ms. Such a lead shares their fate anyway. In the rig, the flat market's commits fell from 10,000 a second to 900.

**The archive's cache** kept 1 MB of receipts for each busy key in two maps, and then a Bloom filter that would be wrong for up to 1% of ids. It now keeps 128 KB, and 32 bits of each id's hash. A look-up stays valid while those show the id to be absent.

## Real processes

Each cell has thousands answered a second, and the write p50 and p99 in ms unless over 1% of the calls failed.

| | Offered | Before the slices | With slices and `RestedNames` |
|---|---|---|---|
| `market` | 100 | 100: 13, 125 | 100: 9, 25 |
| | 150 | 80 | 150: 45, 279 |
| | 200 | 42 | 167 |
| | 300; 260 | 32 | 143 |
| `market`, all ids | 60 | 59† | 59: 26, 106 |
| | 100; 90 | 44† | 67 |
| | 150; 120 | 6† | 54 |
| `market-flat` | 50; 60 | 50: 15, 47 | 59: 15, 75 |
| | 75; 80 | 26 | 77 |
| | 100 | 10 | 93 |
| `hotbank` | 60; 80 | 59: 8, 32 | 80: 10, 37 |
| | 100; 120 | 75 | 120: 651, 926 |
| | 150; 160 | 52 | 73 |

† With the second mark alone. The rest of that column also has the changes to series and to the cache. The last column has other changes of that day too, among them new lanes.

Four members and one shard then ran on 8 cores, beside three other such runs.

| | Offered | 0e351f05 | With slices |
|---|---|---|---|
| `twobanks` | 60 | 60: 2.9, 9.7 | 60: 2.4, 7.9 |
| `markets` | 50 | 50: 5.0, 21 | 50: 5.0, 15 |
| | 100 | 100: 6.8, 32 | **100: 61, 319** |
| `market-shifting` | 50 | 50: 5.0, 17 | 50: 4.8, 15 |
| `market`, JSON, 2 ms added to each round trip | 40 | 40: 25, 79 | 40: 23, 40 |
| | 80 | 26 | 79: 39, 165 |

**The gain of the eight pieces is not known.** The one set of runs that had them, and the last change to markets, lost up to 34% of its CPU to other tenants, and its `market` did not end in time.

| On 369fb428 | Offered | Answered | CPU that others took |
|---|---|---|---|
| `hotbank` | 80, 120, 160 | 79, **64**, 85 | 25%, 2%, 0% |
| `market`, all ids | 60, 90, 120 | 53, 57, 42 | 23%, 6%, 7% |
| `market-flat`, whose keys had not yet met | 60, 80, 100 | 14, 17, 15 | 28 to 34% |
| `markets` on 8 cores, twice | 100 | 100: 7.7, 32 and 99: 7.1, 22 | 0% |
| `trades` on 8 cores | 100 | 100: 3.2, 16 | 0% |
| `market-mixed` on 8 cores | 50, 90 | 50: 5.9, 49 and 88 | 0% |

So the slow `markets` did not come again. `hotbank` stayed below its earlier 120,000 after a disturbed start, with up to 8,000 jobs a second waiting behind earlier writes: a call that brings a loan cannot be a follower.

## Where the owner's time goes

Percent of its thread, on real processes at their limit, before the change to the pieces. The bytes are the rig's for `market`.

| | `market` | Bytes | `market-flat` | `hotbank` | All ids |
|---|---|---|---|---|---|
| **µs for each transfer** | **5.4** | **3,500** | **12** | **6.7** | **9** |
| Finding keys, order and series; followers | 31 | 620 | 23 | 16 | 23 |
| The function and its codecs, with the read-back | 20 | 1,800 | 8 | 18 | 15 |
| Jobs, and each key's look on the agenda | 10 | 10 | 14 | 10 | 9 |
| Receipts | 8 | 30 | 9 | 3 | 14 |
| Sealing and encoding commits | 6 | 310 | 12 | 16 | 14 |
| The member's own calls, as a caller | 6 | 60 | 4 | 8 | 8 |
| Placement | 4 | 0 | 2 | 3 | 3 |
| Decoding calls | 3 | 470 | 3 | 5 | 2 |
| Landing commits, and answers | 3 | 100 | 5 | 9 | 1 |
| Waking keys and putting them away; opening loans | 3 | 100 | 14 | 6 | 3 |
| Sockets, polling and the rest | 8 | | 8 | 7 | 7 |

No method of the library has over 3% to itself, except the table of names with ids. A miss of the second-level cache costs about 200 ns on these machines, and most first touches of a key are one.
Collections stop the owner for another 5 to 10% of the time.

## What stands in the way

**Every aim is missed.**

- **One thread.** 300,000 a second need 2.5 µs a transfer. The cost has no large part left, and each attempt above gained a few percent. Moving sockets, decoding and encoding to other threads would gain about a sixth.
- **One commit at a time.** A call waits for the commit that is out, and then for its own. A commit took 5 to 6 ms at 100,000 a second, so the p99 is about 25 ms before anything goes wrong.
  Its time also grows with its size, in steps that do not overlap. The home decodes it and checks its names, then the other shard does, and then six replicas write to one disk.
  With an id on each call that came to 14 µs a call, while the owner was 60% busy and no thread of the store over 25%. A call then adds 470 B, since its receipt is filed on both keys.
  Two commits in flight for a key, checking both shards' names at once, and one receipt for both keys are the ways left. Each changes the store's protocol, and none was built. Nor was [direct commit](direct-commit.md), which saves a chain of commits no round.
- **Keys that are new to a market.** Each takes two synced rounds, and by P9 its thread's later transfers wait meanwhile. That was one call in nine at 100,000 a second.
- **Calls with loans that must wait** become jobs, since only a job can give a loan back when its lender asks. That is the next thing to try for `hotbank`.
- **A small heap.** A loan keeps about 2 KB alive for two commits. With a long backlog of loans the owner collected 40 times a second.

## Checks

800 seeds passed with every new limit made tiny: slices of 1 call, batches of 3, generations of 8 ids, and busy company from 2 meetings.
Each of these was taken out, and its new test failed: the slices, following a full batch, the cool keys' commit, the pieces, and the burst of own calls.
Checked runs of `market` with all ids and of `hotbank`, with three members and one of them killed, had no violation. They ran on a starved machine, where many calls failed.
