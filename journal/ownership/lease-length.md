# A lease of 2 s

## The problem

A lease and a call's usual timeout were both 3 s. A member renews twice a second, so a dead one's lease ended 2.5 to 3 s after its death, and the writes that had waited for it timed out just before they could succeed.

## Options

| Option | Verdict |
|---|---|
| A longer timeout | Not built. The brief bounds a stall at 3 s |
| **A lease of 2 s** | Built |
| A lease of 1 s | A study lost none of eight starved members with it. But it ends whoever stalls for 0.5 s, and an election of the lease group would stop every read from the heap |
| Renewing four times a second | Not built. It would let a member stall for 1.75 s in place of 1.5, for twice the renewals |
| Ending a member 0.6 s after its connection closes | Not built. It is described in [the orphans' entry](orphans.md#what-still-stands-in-the-way) |

Three fleets of 12 members lost a zone with each length, side by side on a quiet machine. [The compilers' entry](../speed/survivors-compilers.md) has the command.

| | All writable, s | Thousands of calls that failed | False expiries |
|---|---|---|---|
| 3 s | 7.5, 9.4, 8.7 | 29, 33, 37 | None |
| 2 s | 6.7, 8.3, 7.7 | 27, 27, 38 | None |

So it gains its second, and no more, where the cores are full. Nor did three cold fleets with TLS lose a lease, on cores where calls took seconds.
Two runs of 400 members on separate machines had no false expiry either, with a zone killed and other tenants taking up to 31% of a machine. Runs with 3 s had none. A zone that goes silent was not run at that size with 2 s.
In the fleet of 12 its keys were writable after 6.4 s, and 16,700 calls failed. That is one run, which was stopped before its check, and has none beside it.

## What it costs

A process that stalls for 1.5 to 2.5 s can now lose its keys, and loads them again. Owners' reads from the heap outlast the coordinator by a second less.

## What did not change with it

The first try changed the one constant, and `SlowStoreTest` then failed with a store that takes 2.5 s: a lender took its key back after the length of a lease. That wait has to outlast the borrower's timeout, and now has its own name.

Seven other places meant "the gap before a rebuilt coordinator grants anything". A coordinator that has been without a leader for longer needs the store's word before it renews, so a shorter gap would have made outages spread sooner.
It stays at 3 s, as `REBUILD_GAP_NANOS`, and so still outlasts the leases of earlier releases.

A dead member's keys are no longer recalled before they are free, since a recall also takes 2 s.
