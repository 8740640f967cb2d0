# What an ordinary call costs a member

## The problem

[Midway through 0.12.0](../releases/figures-0.12.0-midway.md), steady `tidewater` took 9% more CPU than the baseline, ccecbc1d, and calls with ids failed in the warm-up. The targets were 1,500,000 calls a second with an id on every write,
200,000 of one member's own writes, and a cold fleet that fails under 5% of its calls.

## How it was measured

Two programs were added. [`thread-cores.py`](../programs/thread-cores.py) shows each kind of thread's cores in windows of ten seconds while the lab runs. [`CallCost`](../programs/CallCost.java) runs members in one JVM against servers that are already warm.
Profiles are from async-profiler.

The development machine's speed changed by a factor of two within a minute. So the builds of each comparison ran **at the same time** on the same five cores, and their windows then follow each other within a few percent. `CallCost` checks no answer.

## The regression was mostly the warm-up

The earlier comparison measured from second 20 to 28, while the compilers were still at work. These are single, unchecked runs on a quiet 32-core machine, with 16 members and 500,000 keys. The new build is 0e351f05 with [pools](../calls/pools.md), so it is not the very code that had been slower.

| Cores, in seconds | 0 to 10 | to 20 | to 30 | to 40 | to 50 | Read, write p99 in the last 5 s, ms | Calls that failed, all in the first 20 s |
|---|---|---|---|---|---|---|---|
| `tidewater` at 500,000: the baseline | 23.2 | 26.8 | 26.3 | 23.8 | 22.6 | 2.8, 12.5 | 225,000 |
| New | 22.9 | 25.8 | 27.6 | 24.3 | 22.9 | 2.0, 8.8 | 119,000 |
| With `--ids 100`: the baseline | 22.8 | 27.5 | 28.3 | 25.5 | 25.2 | 7.7, 93 | 65,000 |
| New | 23.7 | 26.0 | 27.8 | 24.7 | 24.9 | 3.5, 28 | 147,000 |
| `unsticky` at 200,000: the baseline | 22.3 | | | | | 6.6, 24 | 4 |
| New | 24.3 | 26.8 | 26.1 | 24.4 | 23.4 | 4.9, 14 | 59,000 |

The sampler failed in the baseline's `unsticky`, and other tenants disturbed its first `tidewater`. Both builds fail calls while the rate rises on this machine, and which fails more differs from pair to pair.

**A busy member's cores say little.** Its engine [polls](read-tail.md#staying-awake) once it works half of the time, so the 16 engines took 15 cores in both builds. What remained was at the store: its roles' threads and the new readers of names took 2.06 cores against 1.69, and 3.1 against 2.5 with ids.

## Where the time goes

| Load | The engine's time |
|---|---|
| One member's own writes at saturation: 9 to 16 µs each | The caller's half 29%, waking and stowing the key 20%, the function and its codec 10%, the rest of running it 11%, sealing and sending 8%, settling, resting and publishing 10%, the kernel 3% |
| Three members at 70,000 calls a second each: 6.5 µs a call | The kernel 23%, taking the caller's calls in 18%, running writes 14%, others' calls and answers 13%, stowing and waking 10%, commits and their answers 12% |
| Four members at 2,000 each, with TLS, ids and history: 97 µs a call | Waking 17%, reading and writing sockets 14%, TLS 14%. No other step has over 5% |

The last two have 28% of their calls on shared keys, or `tidewater`'s own share, and 85% reads.

On this virtual machine a load that misses the second-level cache takes 55 ns within 4 MB, 150 ns within 16 MB, and 260 ns beyond. So we expected memory to be the limit, but the trials below say otherwise: neither the collector, nor prefetching, nor keeping all keys awake changed much.
The speed halves when the machine's other cores are busy. Our best guess is that the core's front end is the limit, since a write passes through hundreds of methods once each. The machine has no counters that could show it.

## What each change gains alone

| Change | Before | After |
|---|---|---|
| [Pools](../calls/pools.md): the engine's µs for an own write | 22.5 | 18.7 |
| The stamp of a caller's id, for a record with an own codec (`StampCost`) | 2.45 µs, 2,830 B | 1.28 µs, 1,940 B |
| For a flat JSON record | 1.94 µs, 3,630 B | 1.36 µs, 2,310 B |
| For JSON with a list, and for a number | 3.3 and 1.0 µs | 3.6 and 1.1 µs: no gain |
| The callbacks' pool is asked once for a turn: its share of a busy engine's profile | 5.4% | 3.1% |
| A call's laps are added up only if it is slow, and a flood of slow calls is sampled: timing's share of a saturated member's profile | 5.6% | 3.4% |

The stamp keeps what a codec decides in a map, copies a digest in place of looking SHA-256 up, and shares the decoding of a record that holds only numbers and texts. Its bytes are the same.
With all of that, an id costs a write 2.2 µs on its caller's thread and 1.6 µs, a tenth, on the engine.

Three smaller changes were kept on their shares of a profile, of about 1% each, and were not timed alone. A procedure is bound to its tables once, and not for each call.
A key's two counts at the gate lie in one line of the cache. A list is written with no iterator.

**Slices of 128 tasks stay.** In three runs of one saturated member, each beside the same build without them, a write took 12.5, 9.1 and 12.2 µs against 14.1, 10.9 and 13.5.

## All of it, beside the baseline

These are single, unchecked runs of `lab sweep` on a quiet 32-core machine, with steps of 6 s after a warm-up of 36 s at 500,000. The new build is 3558e05d, which also has the day's work on batches, overload and the store. Times are in ms.

| `tidewater`, 16 members: read p99; write p99; cores | ccecbc1d | 3558e05d |
|---|---|---|
| `--ids 100` at 750,000 | 11; 58; 25.7 | 3.5; 21; 24.7 |
| At 1,000,000 | 223; 1,892; 27.8, and 5,042 calls failed | 4.0; 49; 24.8 |
| Calls that failed in that warm-up | 4,961 | 0 |
| `--ids 0` at 1,000,000 | 2.0; 7.4; 23.1 | 2.5; 8.8; 23.4 |
| At 2,000,000 | 6.3; 22; 24.9 | **20; 114;** 25.9 |

Other tenants took about 1% of the baseline's CPU in the run with ids. Our time limit ended both of those runs before their step at 1,500,000.
**No step held the tight limits in the new build, and the one at 2,000,000 was five times worse than the baseline's.** One step of 6 s cannot tell a stall from a slower build, so that is the first thing to repeat.

| `saves`, one member on 8 cores, two runs of each side by side: thousands answered | ccecbc1d | 3558e05d |
|---|---|---|
| Of 80,000 | 69, 66 | 78, 80 |
| Of 120,000 | 69, 63 | 100, 82 |
| Calls that failed in the warm-up at 40,000 | 0, 0 | **34,177, 13,429** |

The load of `saves` sheds what would leave over 4,000 calls unanswered, so a stall of 0.1 s fails calls there. What stalled the new build in its warm-up was not traced.

## What gained nothing

| Trial | Result |
|---|---|
| The engine touches the next 16 calls' keys before it takes them ([patch](../attempts/look-ahead.patch)) | 11.0 µs against 11.4. Not worth a second kind of task |
| The caller's thread touches the key's record (the same patch) | 11.3 µs, and 1.2 more for the caller |
| Stowing a key after 16 others, while it is still in the cache, and not after 256 | 13.3 µs against 13.5 |
| So few keys that none is stowed | 18.7 µs against 20.0 |
| The parallel collector; a young generation of 4 MB; more prefetching of new objects | 20.6, 21.6 and 22.2 µs against 21.7 |
| Weighing a table's values an eighth as often while their shape stays the same | About 1% of a profile, but it misjudged a table of mixed shapes by a fifth. Taken back |
| Huge pages, which only a JVM option can give | 17.9 µs against 19.0 |
| No [padding](compilation.md), by `-XX:FreqInlineSize=400` | 18.0 µs against 20.0. It would double the compiler's work |

## The cold fleet

A lab member with TLS and JSON compiled 4,700 methods quickly, in 3.3 s, and 1,800 with the optimizing compiler, in about 12 s, while it also wrote the compilers' log. A third of the optimized code is the JDK's, Conscrypt's, Jackson's and the lab's. The dearest method took 4% of the time.

| Three members in one JVM, for 30 s | The optimizing compiler | The engine's µs for a call |
|---|---|---|
| As shipped | 7.6 s | 28.7 |
| The JDK's maps, queues and streams are never inlined, which a step of the build could arrange | 6.4 s | 29.8 |
| Nothing over 35 bytes is inlined, which only a JVM option can | 4.9 s | 31.5 |

A sixth less compiling would not bring 14% of failed calls under 5%, and it makes every later call dearer. It was not built, and **the cold fleet was not run again.**

## What stands in the way

- **One member** made 60,000 to 100,000 writes a second in `CallCost`, by how busy the machine was. The target of 200,000 needs 5 µs a write, and no step that is left has more than a fifth of the time. The way that remains is [several engines in a member](one-member.md#splitting-the-engine).
- **`tidewater`** spends a quarter to a half of its engines' time in the kernel, on a write and a wake-up for each few messages. [Resting between turns](wake-ups.md) trades that against the read p99, which is the limit that fails first.
- **A cold fleet** needs about 10 s of compiling in each JVM, and a library cannot make the compilers give way to its engine.

## Two suspicions, measured again

Each cell has three runs on a 32-core machine, taken in turns, with 16 members and their histories unchecked. Times are in ms.

**`tidewater`'s write p99 at 2,000,000 a second is worse than the baseline's.** The step lasted 6 s, after 30 s of warm-up at 1,000,000, with 160,000 keys and `--ids 0`. Both sides answered every call of it.
The new build is 1e8f2c74 with [a change to the windows](../overload/late-turns.md#the-attempt) that was not kept. The runs ended before any drill could begin. The cause was not found. [A longer step](#a-long-step-at-2000000) did not bear out the guess that an overstated queue closes lanes after a pause.

| | ccecbc1d | New |
|---|---|---|
| CPU that other tenants took, % | 2, 1, 0 | 1, 2, 0 |
| Read p99 | 23.7, 8.0, 5.9 | 16.1, 16.9, 7.7 |
| Write p50 | 10.7, 5.9, 4.7 | 6.0, 7.6, 4.8 |
| Write p99 | 62.7, 23.6, 20.1 | **188, 39.9, 79.4** |
| Cores | 25.1, 24.8, 24.4 | 25.2, 25.1, 24.8 |
| Write p99 in the last 5 s at 1,000,000 | 17.7, 11.5, 8.5 | 13.3, 32.5, 8.3 |
| Calls that failed in the warm-up | 35,475, 0, 0 | 6,091, 15,051, 0 |

**`market`'s [worse p99](../releases/figures-0.12.0-late.md) at 100,000 a second did not come again.** Here two steps of 4 s followed 24 s of warm-up at 50,000, where the earlier runs had warmed up at 35,000. Both builds counted what their slow calls waited for.

| | 0e351f05 | 1e8f2c74 |
|---|---|---|
| CPU that other tenants took, % | 12, 0, 0 | 5, 2, 0 |
| Write p99 in the first step | Failed, failed, 40.4 | 22.1, 27.9, 46.1 |
| In the second | Cut off, 31.5, 44.5 | Cut off, 18.0, 20.1 |

In the new build, calls of over 25 ms waited mostly for the owner's thread: 12 to 37 ms each. In the worst two seconds, which were of the step that was cut off, the callers' lanes for that owner closed, and added about 14 ms.
So the tail is that of one thread which is over half busy, whenever it loses some time.

## A long step at 2,000,000

One fleet of 52e2a956, again with only 160,000 keys, ran that step for 93 s, after 27 s of warm-up. Every 3 s all members changed to the next of five [variants](../attempts/lane-switches.patch), so each had six stretches. The baseline ran a step of 25 s. The machine was quiet, no call failed, and the histories were not checked.
The percentiles are from a sample of one call in 16. Times are in ms.

| | Write p99 | In each stretch | Thousands of calls over 25 ms | Their mean wait for the owner's thread; the caller's; a callback | Thousands that a lane held |
|---|---|---|---|---|---|
| ccecbc1d | 30 | 53, 24, 36, 24, 27, 31, 19 | | | |
| 52e2a956 | 35 | 18, 38, 33, 38, 17, 67 | 221 | 35; 22; 9 | 22 |
| With [the true queue](../overload/late-turns.md#the-queue-mended-and-the-rules-taken-out) | 44 | 24, 31, 19, 84, 46, 34 | 249 | 20; 27; 11 | 15 |
| That, no `Surge`, and owners' lanes from 80 ms | 43 | 31, 39, 19, 81, 27, 37 | 296 | 30; 22; 9 | 22 |
| No lane ever holds a call | 25 | 17, 20, 19, 37, 26, 30 | 132 | 46; 16; 8 | 0 |
| That, and no slices | 24 | 18, 22, 16, 25, 23, 32 | 115 | 65; under 9; under 9 | 0 |

**Here the new build's p99 was near the baseline's, and the true queue gained nothing.** The fix nearly ended the owners' lanes: 28 answers called for one, against 9,701. But about as many calls were held.
With no lanes the p99 was lower. That is weak evidence, since it is one run whose stretches overlap, and lanes held at most a tenth as many calls as were slow. The store's phases were each under 4% of the slow calls' time. The members' collectors took 12 to 13 ms a second each, against 11 in the baseline.

The slow calls also waited 72 to 146 ms each for a takeover, in every variant. Those were probably the calls of the [drills](survivors-compilers.md), which begin after 60 to 120 s and which the counters did not tell apart. They would then also be in the last three columns, but not in the percentiles.
The four worst stretches all came after that time, which the baseline's run hardly reached. The earlier steps of 6 s came right after the rate had doubled, and this count leaves out the first seconds.

## Where the targets stand

**All of them are missed, and a way is left for each.** Figures without a link are from this entry.

| Target | Measured | The profile | Attempts | Ways left |
|---|---|---|---|---|
| `market`: 300,000 a second within 25 ms, then 600,000 | 100,000 in three steps of five, and 50,000 [in every run](../releases/figures-0.12.0-late.md). 150,000 are answered | [5.4 µs a transfer](../calls/backlogs.md#where-the-owners-time-goes) on one thread, with no large part | Batches, series and slices were kept. [Five more](../calls/backlogs.md#what-each-change-does-to-the-cost) gained 0 to 12% | Sockets and codecs on other threads, for about a sixth; two commits in flight for a key |
| With an id on every call: within 20% of that | [About 60,000](../calls/backlogs.md#real-processes), with a p99 of 106 ms | 9 µs at the owner, and 14 µs a call in the store's steps | A second mark, `RestedNames`, the archive's ring | Checking both shards' names at once; one receipt for both keys. Both change the protocol |
| `market-flat`: 100,000 | [50,000 at 47 ms](../calls/backlogs.md#real-processes); 93,000 are answered | 12 µs, a seventh of it for waking keys | Cool keys in the market's commit; prefetching | As for `market` |
| `hotbank`: 200,000 | [80,000 at 37 ms](../calls/backlogs.md#real-processes); 64,000 to 120,000 at most | 6.7 µs | Loans in series; slices | Followers that bring loans |
| `tidewater` with ids: 1,500,000 within the tight limits | No step held them. 750,000 had p99s of 3.5 and 21 ms | A quarter to a half is in the kernel | Pools; a cheaper stamp; resting between turns | None that is known to spare the read p99, short of several engines |
| `tidewater`'s write p99 at 2,000,000: 15 ms | **40 to 188 ms, where the baseline has 20 to 63** | [Slow calls wait for the engines' threads](#a-long-step-at-2000000), and not for the store. That longer step had 35 ms against 30 | A true queue; no `Surge`. Neither gained | Lanes that hold nothing had 25 ms in one run; a long step without drills |
| One member's writes: 200,000 | 60,000 to 100,000 | 9 to 16 µs, with no step over 29% | Pools and slices were kept; eight trials gained little or nothing | [Several engines](one-member.md#splitting-the-engine) |
| The fleet shape: 12 cores | Not measured in this entry | 97 µs a call: waking, sockets and TLS | Only the changes to every call | Not looked for |
| A cold fleet: under 5% fail | 14% when last run. **A smaller one fails [1.6 to 3.3 times](../overload/late-turns.md) as many calls as the baseline** | Compilers take twice the engines' CPU | Less inlining; wider windows. Neither was kept | [Three](../overload/late-turns.md#what-is-left-to-try) for the regression |
