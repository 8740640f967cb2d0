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

## Wide lanes, which were not kept

What is left is the lanes' windows. Every process waits for a core, so each answer reports a queue of 100 to 400 ms, whatever the lane sends. The window for cold writes stayed at 40 to 80 while 2,500 waited in line, and they timed out there.
[wide-lanes.patch](../attempts/wide-lanes.patch), on 8a87a220, lets 1,024 calls of each kind start after a member's loss, however long they queue.

Before the questions were stopped that only made more of them, as the second column shows. After it, it gained over a second. But a cold fleet of 16 then failed 223,000 calls of 480,000, against 75,000 without it.
Some peer is always silent there, and its cold keys look like orphans. The patch now waits for a lease to end or a connection to close, which a fleet that restarts whole would still meet.

## A wrong guess

We took "a peer is silent" for "a member has died". A member takes no keys while orphans are being written, and a cold fleet's rows name the members that loaded them, which have ended. So silence made a cold fleet keep off its keys, and stay short of CPU.
That pause now needs a lease to have ended. The cold fleet's local reads went from 36% to 44%, and its failures from 75,000 to 69,000, in one run each.

## What stands in the way

- [The compilers](../speed/survivors-compilers.md). Calls on other keys still fail, 4% in the small fleet, where the aim is 0.1%.
- A window cannot tell a queue that it has caused from a machine on which everything waits.
- The new leader of a shard begins with cold code, and with 64 calls from each member.
- A write that comes before its key's read shares nothing with it, and a key that is taken later is loaded again by its claim.
