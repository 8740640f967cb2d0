# The member sends each shard its part (not released)

A commit that [spans shards](../store/cross-shard-commit.md) goes whole to its home, which relays the parts and the votes. That costs a round trip. A model of `trades` put it at 1.9 ms of a 12.3 ms median, and 10 of a 45 ms p99.
[direct-commit.patch](../attempts/direct-commit.patch) removes it. It was made against 136e75a2, and needs [the check of names](names-in-the-commit.md).

## The design

The home's leader gives a member a series of numbers for attempts. The member sends every shard its part, and has its answer once all have voted firmly. The home hears the votes too, and logs the outcome as before. No log step is new.

Once the home has voted, it cannot abort alone.

| Way to abort | Verdict |
|---|---|
| Always bar a missing part first, by a poll or by raising its key's version | Not built. A shard that is down would hold busy keys on healthy shards until it returns |
| **The member stops counting after 100 ms or at any doubt, and hands the attempt over** | Chosen. The home polls only if the member is gone, and then begins a new reign to get firm votes again |

[DirectCommitModel.java](../programs/DirectCommitModel.java) explores one attempt, with two leaders of the home, two other shards, and messages that are lost, late or repeated. All 8,775 states are atomic and can free their locks,
and it fails without any one of its 11 rules. It found a rule that the first sketch lacked: a commit that has been answered must never be handed over, as a late cancel would do.

## How far it came

| Check | Result |
|---|---|
| Round trips of a transfer under an id, with another owner and shard | 3, where the relay with a look-up takes 5 |
| 1,500 seeds, 300 with timers and 300 with history; the 11 races of `DirectCommitTest` | Passed. No rule was taken out of the code to see a seed fail |
| The simulation's scenarios | 19 of 379 failed |

Four of those are in `LoanPromiseTest` and `VacantLoansTest`, which delay or count the relay's messages by their classes. One is the patch's own count of a first write, which takes four round trips there for a reason that was not found.
Fourteen are on a slow store, where transfers ended as unknown or too few were answered. Seven such cases failed without the patch too, and [are explained](names-in-the-commit.md#why-the-first-attempt-failed-on-a-slow-store).
The others come from the 100 ms after which the member stops counting votes. On a slower store it hands every attempt over, and waits for a second slow answer, which does not fit in the timeout from 1.8 s on.
With 10 s in its place, all 13 cases of `callsOnManyKeys` and of the sudden slowness pass, of which 9 had failed. The limit should follow the store's recent times.

Nothing was measured on real processes. By counting hops, a chain of commits on the same keys gains nothing, since each waits for the last one's outcome to reach the other shards.

## Why it is still not in

The check of names no longer needs it, and brings such a transfer from five round trips to four. This would save one more, on transfers that span shards and do not share their keys. It costs a thousand lines of protocol, and a message more for the member for each shard.
It was not brought up to date, and so still has not been measured. To see the most that it could gain, compare `trades --round-trip-ms 2` on one shard and on two.
