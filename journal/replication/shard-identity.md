# A shard and its own past

Three faults of 0.3.0 had one shape: a shard trusted something that nothing had checked.

## The number of shards

An operator added a line to the cluster file. The coordinator refused its folder and advised an empty one, and then the new shard
showed half of the keys as absent. A folder pinned the number for its own server, and an empty folder pinned nothing.

| Option | Verdict |
|---|---|
| Seal the number in the cluster id, or in a checksum line | Needs no network, and even catches a cluster whose folders are all empty. But it refuses a file that was edited or templated between `init` and the first start, which works today, and 0.3.0 rejects a new line. Not built |
| An unused shard's leader asks the other leaders | Members would only see time-outs on half of the keys, and a switch to no shards has no leader to ask. Not built |
| **Servers add the number to the names of started groups that they already trade** | No new message, since 0.3.0 ignores a name that it does not know. The server that has seen less of the cluster's life stops, with the cause |

A first draft let a new shard begin once any server with the same number knew of a started shard. That is wrong beside 0.3.0: an emptied
coordinator learns "shard-0 has started" from a server that states no number, and repeats it with its own. So each other shard must agree directly, and a
new cluster needs one server of every shard for its first start.

Looking for siblings found two more. `backup` with a line too few wrote half of the store and called it whole, and `restore` with two lines swapped
loaded records into shards that would never be asked for them.

## Locks of a home that lost its disks

An attempt is named by its home, the log index at which that leader began, and a number. A home that started again from nothing took the old index for a
successor's, and answered "busy" for ever. It now commits a barrier: if it still leads after the question came, no successor exists, and it aborts.
The same restart could also repeat a name, and the other shard would have taken a new part for one already prepared. Numbers now start at random.

The abort may undo the surviving half of a transfer that was acknowledged. Committing it might apply half of one that never was. The operator has accepted a loss, and not an invention.

## The first leader's clock

A shard's time advances at twice the real rate at most, but its first value came unchecked from a clock. Two days ahead, it put the horizon a day in the
future, and one write made that final.

We first meant to record the oldest receipt ever stored, and let a new log step take the horizon back when nothing had been dropped. A replica that was
filled from a 0.3.0 snapshot would lack that number, so replicas could differ. What was built needs no new state: no receipt needs dropping until the shard has
run for the retention, so until then the logged horizon just counts the shard's age, a date in 1970. Members are told the clock's horizon, which may go back.
A clock that stays ahead for longer than the retention still drops receipts, and then the refusals are right.

## Erasing

Receipts are sorted by issue time, so that the expired ones are one range. Finding one key's would take a scan of all, or an index that every receipt pays
for. Each receipt now ends with the row version that archived it (one to three bytes), and an erased key keeps one mark. Look-ups and backups compare the two.

## A map from before a move

Shard 0 lost its disk after `add-shard`, and was started with the cluster file from before. In 0.4.0 it waited for the coordinator's map only if
its own file showed a change, which an old file does not. So it served all keys as absent for up to 2 s. If a write came in that time it was no longer
blank, and ignored the true map for good. Members then took its older map, because a rebuilt coordinator counts its partitions' maps from zero
again and one rule served both tiers. Reading for siblings found that a rolled-back shard, and any partition whose loss was accepted, ignored the map
with no race at all. The options were weighed by argument.

| Option | Verdict |
|---|---|
| A blank shard always waits for the lease group's map | Misses a rolled-back shard, which is not blank. A coordinator that was rebuilt with the same old file confirms the wrong map |
| Every leader confirms its map at the start of its term | No shard could change leader while the coordinator is down |
| `trust-disk` hands over the map | The command may have the old file too, and a restart just afterwards forgets it |
| **Servers trade the newest map with their commit marks, and keep it in a file** | Chosen. It outlives the coordinator and any one shard, and needs no new message |

A leader serves nothing while a newer map gives it other ranges than its own does. To take that map it needed a step that 0.4.0 refuses. Changing what
`Learn` does would have let replicas of two releases differ, and a new step would have needed a new level, after which no server can go back. But a
seal for the newer map, followed by `Learn`, is what the source of any move logs, and has the right effect. The leader first waits until no row is locked or
half swept, since the sweep would delete a locked row, and a half-swept key could become its own again.

The first draft did this by itself. But the sweep deletes data, and the map could come from a stray folder of an earlier cluster with the same id. So a
shard with data waits for `trust-disk --accept-loss`. A partition holds no values, and does not wait.

A member now takes an older map of the partitions only with a new lease.

### Half of a transfer

We looked again at the abort of a lost home's attempts. The home's own part is gone in any case, so the abort is the choice that leaves the transaction
whole, as lost; a commit would leave half of it. The halves that do remain are those of transactions that had finished, and no surviving record says
which they were. Answering only after every shard has finished would add a round to each such commit and mend none of those. So the rule stays. The
surviving shard now logs the keys of what it aborts after an outage, and `trust-disk` says what happens to transactions.
