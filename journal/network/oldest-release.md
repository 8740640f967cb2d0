# Refusing processes before 0.7.2

## The problem

0.7.2 spoke to six levels, back to 0.4.0, with about 40 checks. Four open bugs of lost data or wrong answers needed a process of 0.5.0 to 0.7.0 in the cluster, and no change
to the new code could mend the old one's half. Every new rule would also have needed a form for each older level.

## The options

| Option | Verdict |
|---|---|
| Keep all levels, and list the four as limits | They stay losses |
| Refuse by level | 0.7.1 and 0.7.2 share one, and a leader of 0.7.1 does not tell a group's last replicas |
| **Refuse by level, and 0.7.1 by its name** | One check in the greeting, whichever end dials. The refusal gives the way to upgrade |

A stopped cluster needs no step through 0.7.2, since every reader of stored data stays. The old levels stay in the enum because logs name them by ordinal. A leader
logs the oldest level first, so an older release refuses the folder afterwards.

## What went

The older forms of about 30 messages; hiding values with a time to live from old members; the lease leader's record of each member's level; a lender's check of what its borrower can
read; and the two-round commit across shards, which was used until a shard had shown that it could be polled. Its log step still replays, and `store-v1` has one.

The member's wait for the coordinator to allow expiry stays: a coordinator of 0.7.2 may still have admitted an older member.

## A surprise

Deleting the two-round commit changed the order of the simulation's events, and `SlowStoreTest` failed. I first took the change back, to land the rest. The test had been passing by
its seed, and [hid a real fault](../bugs/lender-fences-unwanted-key.md). One cost is real, by reading: a new leader's first commit with a dead shard now locks its own keys for up to 2 s, as later ones always did.
