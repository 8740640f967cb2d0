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
The price is that the sender needs that shard. While it is down, a timer that sends there also delays its key's other timers. That is open.

## Who looks

| Option | Why not, or why |
|---|---|
| Each owner | Most keys with a timer have none |
| The store hands timers out, and hides them for a while | It needs a clock in the store, and on PostgreSQL a second write for each timer |
| **The coordinator gives four sectors to members that offer** | Chosen. The store's read changes nothing, and a fleet of any size makes the same few reads |

That the cluster has timers is logged. Kept only in the leader's memory, it would be lost if the leader and the member that set the first timer died together.
A restored store has a new coordinator, so members also ask the store once as they join. Offers list commands and tables, so "nobody has registered it" is the coordinator's answer, and needs no search.

Failing timers have a queue of their own, so that no pass over due ones steps through them.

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

## Open: commands that never return

Each try has a new request id, so a member does not know it for a retry of one that hangs, and loses two threads to each such timer. Four of them reach the limit at which the command is refused on its
whole table, and a restart brings them back. A fix needs the hang to be stored with the timer, so that no member tries it again in that build.
