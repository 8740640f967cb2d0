# A caller's name is checked inside its commit

## The problem

A write under a caller's id waited for a look-up whenever its key had archived a receipt within the retention. A forwarded command took four round trips, where one with no id took three.
A model of 16 members with an id on every write put the look-up at 3.3 ms of a 10.5 ms median, and 7 of a 32 ms p99. A study of 0.11.1 found that ids cost a third of `trades` and half of `market`, with 12 µs on the calling thread.

## Options

| Option | Verdict |
|---|---|
| Keep hashes of a key's names in its ledger | No store changes, but they must cover the whole retention. It would serve a short benchmark, and not a key with a thousand orders a day |
| Check as each replica applies the step | The log's format changes, and all replicas read on their applying threads |
| The home's leader checks, and the member looks up the names on other shards | The [first attempt](../attempts/name-in-commit.patch), which was taken out. See below |
| **Each shard's leader checks its own part before it proposes it** | Chosen (`NameChecks`). The write's version shows that nothing came between, so the log is unchanged |

The names are an attachment of the write, which travels to the other shards with their parts, and which each leader takes off. They are listed apart from the receipts. So a write that leaves no receipt is checked too, and a name that was looked up and found free is not.

A used name rejects the whole commit, and fences its keys. So an id that may be a true retry, since it is no later than what its key has archived, still looks first. Only a name that comes again with a later time is rejected,
and its keys then look first for 10 s. PostgreSQL [does the same](../store/new-names.md#postgresql) since later.

| Rule taken out | What notices |
|---|---|
| A used name rejects the commit | Seed 5: a request lands twice |
| Names count that are in a commit which is acknowledged, but only prepared here | 300 seeds pass. `NameChecksTest` has the race |

With every rule in, 300 seeds passed in each of five modes: plain, expiry, history, timers and elections.

## Why the first attempt failed on a slow store

Its two tests were run again at four commits of that time.

| Commit | `TwoBanksTest` | `SlowStoreTest` |
|---|---|---|
| 209afa54, just before it | Passes | Seeds 1 and 7 fail |
| a93c09e7, with it | 4 cases fail | The same two |
| 136e75a2, after the market's changes | The same 4 | Seeds 1, 3 and 5 |
| 067dbfae, with it taken out | Passes | The same three |

So `SlowStoreTest` had nothing to do with it. `TwoBanksTest` did. A commit with names on two shards went to its home, came back unchecked, waited for the look-ups, and was sent again, while its keys could send no other.
Each link of the banks' chain thus took three answers of the store, where a look-up beside the chain leaves it one. The present design has no such fallback, and the test passes.

## The stamp

A stamp walked its argument eight times. One of its digests was read only by members of 0.10.0 and earlier, and is no longer made. One walk now finds the rest, and the digests of classes' names are kept.
Fingerprints and kept calls are the same, byte for byte. `journal/programs/StampCost.java` gives the best of 14 rounds, on a busy machine:

| Argument | Before: µs, bytes | After |
|---|---|---|
| A number | 1.3, 3,300 | 0.8, 1,500 |
| A record of two numbers, with an own codec | 5.1, 7,500 | 2.4, 2,800 |
| The same as JSON | 5.2, 8,600 | 2.3, 3,600 |
| JSON with a list of two records | 9.9, 14,400 | 4.4, 5,000 |

## What it gains

`FreshIdsTest` counts two round trips for a command at its owner, three for a forwarded one, and four for a transfer across owners and shards. They were three, four and five.

Real processes ran as in [markets](../ownership/markets.md#real-processes), with `--ids 100`: three runs of each, in turn, on 8 cores. "After" also has that entry's placement, so **the check was not measured alone.** The last pair had the quietest machine.

| | 6eb7d3fb | After |
|---|---|---|
| `trades`, two shards, 2 ms added to each round trip: write p50 at 30,000, ms | 30, 28, 31 | 25, 28, 16 |
| At 60,000 | 45, 21, 25 | 23, 37, 15 |
| Calls that failed at 120,000, thousands | 43, 51, 0.7 | 15, 7, 0.7 |
| `market`: thousands answered of 35,000 | 27, 31, 33 | 34, 24, 35 |
| Of 50,000 | 11, 26, 29 | 22, 23, 34 |
| Of 65,000 | 2, 16, 22 | 25, 13, 30 |

The ranges overlap. Only the quiet pair shows a clear gain.

## What stands in the way

**The target, within 20% of the rate without ids, is missed on `market`,** which [did 50,000 to 53,000](../overload/gate.md) on such cores with an id on one call in twenty. `tidewater` at 1,500,000 was not run.
Each transfer still files a receipt on both keys, in three replicas, and probes both names at the leader. The owner keeps each in two maps for a while, and then in a filter. A probe cost the store about 12 µs at 12,000 a second, most of it in waking its thread.
One receipt for both keys, or a filter of recent names in the leader's memory, would be the next to try.
