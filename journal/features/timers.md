# Timers that apply once

## The problem

A trial of 0.7.2 as a studio would use it found one way to close an auction: every process polled every lot four times a second. Its 1,393 closes were 168 ms late at the median, and 4.7 s at worst under faults.
The obvious request id was a trap, since a close that ran a little early was refused, and then refused again from its receipt.

## What makes it once

| Option | Why not, or why |
|---|---|
| A request id made from the timer, as the first sketch had it | Receipts end after the retention, and a failing timer may wait for longer |
| Timers in the key's row | The owner would know them exactly. But every loan and commit would carry them, an older owner would drop them, and a sender cannot write another key's row |
| **The run's commit requires the timer's token of the store, and removes it** | Chosen. It is a fact in the fenced commit, so nothing about who runs a timer, or how often, matters for safety |

With that requirement taken out, 101 of 400 seeds of `sim --timers` fail. With it, 3,500 passed.

A rejected commit fences its keys, so a stale run is costly. The owner therefore remembers the last 16,384 timers that it changed, and turns such a run away, once, after the key's next commit.
Only a change by a borrower or an earlier owner reaches the store's check. A run whose commit was in doubt is never repeated without a new read, or a rejection would loop.

## Where a sent command waits

At the sender's key, each run would be a transaction that borrows the sender, so a guild would be lent a thousand times. A relay between shards needs about four rounds to be safe against late copies.
So the sender's commit files it at the receiver's shard, with no lock. Running is then a write of one key, and erasing the receiver removes it.
The price is that the sender needs that shard. So a timer that sends there [waits for its answer first](../bugs/send-to-down-shard.md).

## Who looks

| Option | Why not, or why |
|---|---|
| Each owner | Most keys with a timer have none |
| The store hands timers out, and hides them for a while | It needs a clock in the store, and on PostgreSQL a second write for each timer |
| **The coordinator gives four sectors to members that offer** | Chosen. The store's read changes nothing, and a fleet of any size makes the same few reads |

That the cluster has timers is logged. Kept only in the leader's memory, it would be lost if the leader and the member that set the first timer died together.
A restored store has a new coordinator, so members also ask the store once as they join. Offers list commands and tables, so "nobody has registered it" is the coordinator's answer, and needs no search.

Failing timers have a queue of their own, so that no pass over due ones steps through them.

While only members without commands lived, nobody looked, and no metric moved. They could be runners, but would postpone each timer by up to 5 minutes, which it would still wait
once the game was back. A gauge at the shards would leave PostgreSQL out. So each such member reads the head of both queues every 5 s, and only reports it.

## Pace

Three alternating runs of each, on 32 cores, with 400,000 timers due at once. The quiet p99 was 0.6 to 1.2 ms for reads, and 2.3 to 3.7 ms for writes.

| | Done in | Other reads' p99 | Other writes' p99 |
|---|---|---|---|
| 128 under way for each sector, started as soon as there is room | 9.0, 8.7, 8.0 s | 6.5, 3.3, 4.5 ms | 18.9, 12.7, 12.8 ms |
| The same, 80 microseconds apart | 8.2, 8.3, 8.2 s | 2.7, 2.4, 3.2 ms | 11.5, 12.2, 11.7 ms |

The guess was that long turns at the members made the others' tail. That was true in part for reads, and hardly for writes. Their p99 is 2.5 times the quiet one at 10,000 timers a second already,
so no pace that does a million in 30 s is likely to keep it within twice. That goal is missed, at three to five times.

On four cores, with a million timers waiting and no pacing, 10,000 a second were 60 ms late at p99, and 300,000 at once took 10.5 s (one run).
Two runs with 10 million waiting and a million at once were cut off at 220 s with no figures, on a host that was short of CPU. So that size is not measured.

## Expiry keeps its sweeper

Each renewal of a time to live would have to replace an entry of the index, which makes heartbeats dearer. Keys of earlier releases would need the sweeper all the same. That is two mechanisms for one.

## Commands that never return

Each try had a new request id, so a member did not know it for a retry of one that hangs, and lost two threads to each such timer. Four of them reached the limit at which the command is refused on its
whole table, and a restart brought them back.

| Option | Why not, or why |
|---|---|
| A higher limit for timers | The threads may be spinning |
| Never try a hung timer again | It may only have been slow, or the next build may mend it |
| **Know a timer's tries by its name, time and argument, and store that it has hung** | Chosen. It takes one thread, and those that are known to hang take two in all, however many they are |

`HungTimersTest` failed before that. The price is that a marked timer which would now return waits behind two that do not.

At first a try that found no member with the command replaced the mark with its own error, so the restart that was to help could undo it. After 30 s without such a member, six hung timers took four threads
of each of two new ones; now they take two. And a command that threw a message ending in "does not return" was marked, and lost its error. The mark is still a text; a typed outcome would be sounder.
Eight new ones on one member still stop the command there, since only a thread can find out. They are marked meanwhile, so a restart now helps.

## The first timer beside a gateway of 0.8.0

One run of a test, which was not kept, stalled for 22 s, and a read gave 5 for 7 just after SQL showed no timer left. The guess was a lost send. A new test showed both signs in its first four runs.

| Sign | Cause |
|---|---|
| Both members read 19 for 20, and the `update` that followed found 20 | SQL shows a commit before its owner has heard of it. The test was wrong to read |
| The first send ended as not applied after 30 s, on a member with other writes | `ExpectTimers` is not sent to an older gateway, and a member leaves only a gateway that is silent. An idle member moved on within 0.4 s |

The second is the documented wait for all servers. Asking each gateway in turn would end it, but the first new gateway would then always shut out all the others.
`ReleasedGatewayTest` counts the sends in each case. Nothing proves that the first run's stall was this one.
