# A dead shard used up the room of the healthy ones

A model-run test of the core found it twice. In `DeadShardStopsHealthyShards`, 1,400 saves to a dead shard left a member unable to write any key, 15 s after the load had stopped.
In `DeadShardFillsOwner`, 80,000 writes that had timed out made their owner refuse every call of other members, even reads that it could answer from its heap.

## Cause

A commit is sent until the store answers, and keeps its bytes and its jobs until then. Five limits were each one number for all shards: the bytes of commits and claims,
the bytes of direct reads, the number and the bytes of jobs, and the number of keys with work under way.

Two more faults had the same root. A member's own writes were under no limit once their callers had timed out, so their values piled up, 2,048 for each key. And the line of a budget
that never had room kept every key that had joined it.

## Fix

Each of those limits is a `Quota`: work is let in while the total is under the limit, or while its shard holds less than an equal share of it. With one shard that is the old rule.
Each shard has its own line, which a dropped key leaves. A member's own writes are refused once they hold twice what its calls in flight may. A read that can be answered at once needs no room.
At the caller, large calls have a line and a share for each shard, and scans a line of their own.

The first version refused all of a member's own calls at twice the limit on jobs. With a small `maxInFlight`, a transaction's large argument then shut out its own loans.

| Option | Why not |
|---|---|
| Give up a commit once its callers have left | Under steady load a timeout's worth of calls still fills the limit. It also fences keys on a store that is only slow |
| Stop counting work once it is late | An overloaded store would be sent more and more |
| The whole limit for each shard | The heap that a member needs would grow with the cluster |
| A fixed share for each shard | One busy shard could not use the room that the others leave |

These were weighed and not built.

## Cost

Each kind of work can hold twice its limit, plus one value for each shard. With several shards, each job and each key that wakes hashes its key once more. That was not measured.

## What is left

- Calls that are still in flight count at their caller whatever their shard. Small writes to a dead shard that carry 16 MiB within one timeout (4 MiB with a small `maxMemoryBytes`) hold up the caller's other small writes,
  and large transactions that wait for a dead shard's key hold up other large ones. Both end with those calls.
- A commit across shards counts for the shard of its lead.

## Tests

`DeadShardTest` has one for the commits, the jobs, the keys being taken, a member's own writes, large calls and scans. Each failed before.
`OversizeTransactionTest.aLargeArgumentLeavesRoomForItsOwnLoans` failed with the first version.
