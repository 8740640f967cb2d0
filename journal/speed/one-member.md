# One member's own writes

## The problem

A study of 0.11.1 found that one member does 33,000 to 45,000 writes a second to its own, evenly used keys, at 27 µs and 11 KB each, and on 1.5 of its 8 cores. Two members on the same cores did 96,000 to 110,000.
The target was 200,000, which is 5 µs of the engine's thread. **It is missed by a factor of three or four.**

    ./leasehold lab run saves --members 1 --shards 1 --keys 100000 --rate 90000 --ids 0 --warm-up 33 --seconds 13

## Where the engine's time goes

One profile of that command with slices, on four cores of a busy Xeon. The member answered 67,000 writes a second, so each took 14.6 µs and 9 KB of the engine. It is from before the batches of calls.

| Phase | µs |
|---|---|
| Waking the key; stowing it | 1.1; 1.1 |
| Its ledger: decoding, sealing, settling, and encoding at rest | 1.9 |
| The function, its codec and the read-back check | 1.4 |
| The rest of admitting, dispatching and running it at the owner | 2.4 |
| The caller's half: admission, order and routing; the answer | 1.5; 1.3 |
| Building and sending its own commit | 1.1 |
| The store's reply, and publishing | 2.1 |
| Other | 0.7 |

The profile is flat, and its largest single frames are first touches of an object, so it is probably bound by memory. A third of the bytes are the value's five copies in the codec.
The caller's thread took 2.2 µs and the callback's 1.8. The shard's three replicas took 13 µs together.

## Options

| Option | Result |
|---|---|
| **Take a backlog of calls in slices of 128** (`ActorLoop`) | At 25,000 a second a write took about 11 µs, and at saturation 23: a turn then had thousands of calls, and went through them step by step. See below |
| Slices of 32 | 57,000 a second against 69,000, in one pair of runs |
| Shrink the map of awake keys | Its share of the profile stayed at 5%. Dropped |
| **Keep a key awake while others call for it eight times in a second or two** (`Stower`) | It spares a flat market's host the 2.2 µs of waking and stowing, by arithmetic on four fifths of the keys that it writes. Nothing for `saves`. Not measured alone |
| Keep a resting key's ledger decoded | About 1 µs, for keys that stay awake. Not built |
| One commit for a turn's unrelated writes | Up to 2 µs here, and more at the store. One rejection would fence all of their keys, so the store would need a verdict for each write. Not built |

**The gain of slices is not established.** On the Xeon one run without them answered 42,000 a second, and three with them 64,000 to 69,000, but those did not take turns.
On 8 cores of an EPYC, in three alternating runs of `lab sweep saves`, there was no difference:

| Thousands answered | Of 60,000 | Of 100,000 | Of 200,000 |
|---|---|---|---|
| 6eb7d3fb | 44, 47, 46 | 41, 50, 53 | 37, 47, 64 |
| 3a698e15, with slices | 46, 37, 47 | 54, 39, 45 | 46, 43, 59 |

That processor has a smaller second-level cache, and other tenants disturbed the runs. [A later comparison](ordinary-call.md#what-each-change-gains-alone) found that they save 10 to 17%. That entry also has the one commit for a turn's writes, and the figures since.

## Splitting the engine

With every option above a write would still take about 9 µs, so one thread is the limit. The callers' and callbacks' threads would allow about 450,000 each. This design has not been built.

- **A member has several engines, and to all others they are members.** Each has its own id, address, sockets, keys, timers and commits, so no message and no rule of the protocol changes. Their leases can be renewed in one request.
- **A key has one home engine in a process,** by its hash. `Gate` hands a call to that engine, and a local read looks only there. So one thread's writes to a key meet in one `WriteOrder`, and an offered key goes to the heir's engine for it.
- **Transactions are the hard part.** A transfer's two keys have different homes in most cases, so P9 spans two engines, and a market must be in one. The simplest rule is to send every write of a table that has had a transaction to the first engine, after the others' calls on it have drained.
  That leaves `saves` and `tidewater` split, and `trades` and markets as they are.
- **Limits are the process's:** `maxInFlight`, the memory cap, tables' entries, timers' and feeds' workers, and the side thread.
- **It costs links.** Four engines in each of 400 processes are 16 times the connections, unless they share each pair's. So the default should stay one engine, and grow only when that one is over half busy.

An application can have most of this today, by opening several members in one process and picking one by the key's hash.
