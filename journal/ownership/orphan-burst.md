# Less work for a burst of orphans

## The problem

[The design](orphans.md) gives an orphan's write one read and one commit. On a full machine the survivors sent far more. A throw-away build counted each survivor's requests, and the state of its lanes, twice a second.
These are single runs of [the small fleet](../speed/survivors-compilers.md) with a warm-up of 45 s, on a busy machine. Each survivor gets 2,500 orphans, and the counts include ten seconds of its steady load.

| For each survivor | Before | Before, with wide lanes | **Shared rows, no questions** | That, with wide lanes |
|---|---|---|---|---|
| Reads of the store | 4,590 | 4,389 | 5,449 | 5,713 |
| Guesses at the directory | 2,091 | 2,762 | Under 25 | Under 25 |
| Look-ups there | 438 | 2,005 | Under 25 | Under 25 |
| Requests for grants; claims | 1,006; 945 | 1,623; 1,623 | 136; 109 | 170; 140 |
| Commits | 3,270 | 3,085 | 3,358 | 3,639 |
| Calls that failed, in the whole fleet | 38,400 | 49,700 | 33,400 | 22,200 |
| All writable, s | 8.5 | 11.4 | 7.5 | 6.2 |

**Each late answer made more work.** While the shard elected its leader, every read asked the directory for an owner. The answer named a dead member, so the read waited for that, and then took the key. A write whose row was half a second late asked the directory too.
Hardly any orphan was written in the first 4.5 s.

About half of the failures are retries that the gate refused, since the lab's players try again after 20 ms.

## What was built

- While over 32 rows are awaited and some member has lately been silent, a late row asks nobody else. It is late because of the others.
- A write joins a caller's read of the same key that is at the store, or takes the row that such a read has brought in the last 4 s (`RowReads`). That is safe at any age, since the commit names the row's epoch and version. An old row costs a rejected commit and a grant.
- Keys are expected for 10 s after a lease has ended, where it was 5. The last writes of a slow recovery had gone to the directory again.

These three were not measured apart. In the simulation 200 orphans that are read and written take under 250 reads, where they took 385.
On the full machine the reads did not fall. Reads that used to time out unsent are now answered, and keys that are not taken go on being read at the store.
With the usual lanes a key's read and write also start seconds apart, or the read never does. With wide ones, 2,044 of a survivor's 3,656 rows for writes were shared.

## Wide lanes, the first try

What is left is the lanes' windows. Every process waits for a core, so each answer reports a queue of 100 to 400 ms, whatever the lane sends. The window for cold writes stayed at 40 to 80 while 2,500 waited in line, and they timed out there.
[wide-lanes.patch](../attempts/wide-lanes.patch), on 8a87a220, lets 1,024 calls of each kind start after a member's loss, however long they queue.

Before the questions were stopped that only made more of them, as the second column shows. After it, it gained over a second. But a cold fleet of 16 then failed 223,000 calls of 480,000, against 75,000 without it.
Some peer is always silent there, and its cold keys look like orphans. The patch now waits for a lease to end or a connection to close, which a fleet that restarts whole would still meet.

## Wide lanes, as they were kept

What was missing was a way to tell a burst from a cold fleet. `OrphanBurst` goes by the keys themselves: 32 in half a second whose owner is silent and not known to renew, or had a lease until a moment ago.
A cold fleet's rows name members that this one never knew, so they do not count. For 2 s from then, each lane may start its share of 1,024 calls whatever its window says, and it neither refuses nor drops any.
The keys that wait for the lease are now woken 256 in a turn, the oldest first.

| | Before | After |
|---|---|---|
| 400 members, 12 hosts of one run on each side: calls that failed on a host | 6,711 | **3,469** |
| Of those, on other keys | 372 | 494 |
| Half of those members had finished after; 90%, s | 6.0; 7.5 | 5.7; 7.7 |
| The simulation, with 2,000 orphans and an engine that waits 100 ms for each turn: calls that failed of 4,100 | 2,658 | 0 |
| Four survivors on one core, one run each: all writable after, s; calls that their engines failed, each | 10.0; 5,800 | 6.7; 1,100 |
| Six survivors on two cores, two runs each: all writable after, s | 6.0, 7.1 | 7.2, 7.4 |
| Their calls that failed | 4,900, 13,000 | 6,900, 13,700 |

So it halves the failures at full size, and does not shorten the recovery. The last two rows show no gain at all. They are from a machine at a load of 50 to 75, and from after the gate had begun to refuse only calls that would be late.
In a cold fleet of 14 on four cores, in which a sixth of the calls failed, the burst was declared three times in all, besides once in each warm-up. The slices were not measured alone.

## Rows of owners that are not yet known to be silent

A zone that goes silent closes no connection, so for 300 ms a survivor still sends writes to its dead owners, and it threw away the rows that had named them. It now keeps every row that names another member while any peer is being pinged,
and uses it if that member then proves silent. In the simulation, 2,000 orphans of 100 silent owners took 2,205 reads of the store, where they took 3,762. Killed owners' took 2,019 in place of 2,188.

## A wrong guess

We took "a peer is silent" for "a member has died". A member takes no keys while orphans are being written, and a cold fleet's rows name the members that loaded them, which have ended. So silence made a cold fleet keep off its keys, and stay short of CPU.
That pause now needs a lease to have ended. The cold fleet's local reads went from 36% to 44%, and its failures from 75,000 to 69,000, in one run each.

## What stands in the way

[Where a zone's recovery stands](zone-recovery.md) has that.
