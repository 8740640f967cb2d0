# Expiry

## The problem

A session, a piece of mail or a crashed server's match must go away by itself. Once any read has seen a key expired, none may see it again,
whatever the clocks do. A table that does not use expiry must pay nothing, and the core was too large already.

## Who decides that a key has expired

| Option | Verdict |
|---|---|
| Each reader compares the time with its own clock | Two clocks that differ by a millisecond bring a key back |
| The owner alone decides, in memory | Its successor has another clock, and a key with no owner is read at the store |
| One clock for the cluster, in the shards' logs | PostgreSQL has no such log, and a heap read would have to ask |
| Whoever finds the time passed commits a delete before it answers | Chosen. An expiry is then a write, and epochs, leases and receipts need no new argument |

The delete names a time, and takes effect if the value expires by then. So it is safe to repeat, and needs no receipt. The finder's clock alone decides.
Asking the owner's clock too would guard against one fast clock only where the key has an owner, and would turn each read of a fast member into a commit.

A write needs no separate delete. Its code is shown no value, and its own commit stores that, even if the code refuses: refusals commit anyway.
A refused lambda ran at its caller, so its swap carries a mark that says so.

## Where the time is kept

Neither of the first two was built. They were counted from the code.

| Option | What would change |
|---|---|
| A field of the row | Both stores' formats, backups, the gateways' messages, and all of the next line |
| The ledger's tail, which stores do not read | `Entry` and the stowed record grow for every key. Reads, reservations, swaps and copies carry only the value, so four messages get new forms |
| A header in the value's bytes | Chosen. Nothing that moves or stores a value changes |

The header starts with 12 fixed bytes, and no table has to be declared, so every process and command reads any key rightly. A write that starts with those bytes is refused.
The prices: 20 bytes, a copy of the bytes at each decoding, and a renewal changes the front of the value, so a patch spares only its tail. The view for PostgreSQL's analysts
had to learn to skip the header.

A heap read of a plain key with a shared decoding runs the same instructions as before. An expiring value is always kept as a `Value`, and only that branch looks at the time.

## The API

One view, `expiringAfter`, serves for a table and for a write, with no overload of any call. `Cell.expireAfter` works only in a call that came through such a view.
Without that rule any command at any owner could make the cluster's first header. Then the owner, and a caller in the middle of a reservation, would each need a way to stop
and ask the coordinator. With it there is one check, in `WriteCall.attempt`.

## Upgrading

An old member would take the header for part of the value. [Levels](levels.md#members-have-no-such-mark) rejected a mark that says "every member is new", since it forbids rolling back.
Here the lease group logs that mark only when a process first makes a view, so a cluster that never uses expiry can still go back. An old member is then refused by silence,
since it can read no refusal; the coordinator logs why. Refusing it in the greeting would also have cut off old gateways, which need no upgrade.

With real processes, from 10fa530, on 200 keys that an old member wrote:

| Cluster | A write with a time to live |
|---|---|
| No coordinator upgraded, or two of three with an old leader | Not applied after 3 s: "timed out waiting for the coordinator to allow expiry, which needs every coordinator and member at 0.6.0 or later" |
| Coordinators upgraded, one old member | Not applied at once, naming that member |
| That member stopped, shards still old | Works, and expires |
| All upgraded, then all killed and started | Works. An old member is not admitted |

## Finding the keys that nobody asks for

| Option | Verdict |
|---|---|
| An index by time in each store | The least work at run time. But a new record on the shards' apply path, and on PostgreSQL a column and an index that each renewal writes. And a store cannot delete by itself: an owner may be showing the key |
| A timer at each owner | Most expired keys have no owner |
| Scan the table | Chosen. A scan has to remove the due keys that it leaves out in any case, so the sweeper is a loop over pages |

The coordinator's answer about the upgrade also says whose turn it is, and gives its time. The sweeper goes by the earlier of the two clocks, or one machine that is set to next
year would empty every table. The cost of this choice is that a table is read again and again: about 10,000 keys a second at most, averaged over the rests.

`lab expiry --seconds 80`, with six servers and two members on 5 cores of a busy machine. One run. The member that made the 5,000 other calls a second was also the sweeper.

| | Seconds | Read p50 / p99, ms | Write p50 / p99, ms | Longest call, ms | Failed |
|---|---|---|---|---|---|
| Before | 20 | 0.13 / 2.9 | 2.5 / 10.1 | 21 | 0 |
| While a million keys were removed | 227 | 0.10 / 2.9 | 4.1 / 14.1 | 46 | 0 |
| After | 20 | 0.11 / 1.7 | 2.3 / 13.1 | 96 | 0 |

That is 4,400 keys a second for each table, with 128 removals at a time and a rest as long as each page took. A faster pace was not tried. A table in which more keys than that
expire unread, for good, outgrows its sweeper. Splitting a table's range among several members would be the next step.

## What the simulation found

To the checker an expiry is a delete that nobody asked for, allowed once for each state, and only after some member's clock has shown its time.

- **A state that was never committed.** I let the removal answer with the value just after it, which is linearizable. But a later write in the same batch
  hides that state from the store, and watches and scans promise committed states. Ten of the first 354 seeds said so. It now answers with what its commit leaves.
- **A rest that grew with an outage.** The sweeper first rested ten times as long as the store had taken to list the table. After a slow store, three of 6,000 seeds
  still had an expired key a minute into the calm. The rest now counts pages.
- **A clock that was read on the side thread.** One seed in 20,000 stalled that thread there for 6 s, so a sound request failed as hung. The engine now reads the time before it hands the code over.

Each of four rules was taken out in turn, and a seed failed by the 59th: the commit before a read says "absent", the mark on a refused lambda, the removal's condition, and the look at a stowed key's time.

