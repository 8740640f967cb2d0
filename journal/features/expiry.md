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

An old member would take the header for part of the value. [Levels](../network/levels.md#members-have-no-such-mark) rejected a mark that says "every member is new", since it forbids rolling back.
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
- **Two false objections,** in seeds 38046657 and 38058458 of 60,000. In each, a write that got no answer was already due when a transfer in the same commit ran, so the transfer rightly found the key absent.
  The order needs two uncertain steps in a row, which only the widest search tried, and that gave up. The narrow search now looks through a write to its expiry. It finds the second seed's order, and gives up later in the first, which was judged from its trace.
- **A clock that was read on the side thread.** One seed in 20,000 stalled that thread there for 6 s, so a sound request failed as hung. The engine now reads the time before it hands the code over.

Each of four rules was taken out in turn, and a seed failed by the 59th: the commit before a read says "absent", the mark on a refused lambda, the removal's condition, and the look at a stowed key's time.

## Checked

| Check | Result |
|---|---|
| `sim --expiry`, seeds 1 to 20,000, before the side thread's mend | Only that seed failed. 227 searches for an order were given up, far more than without expiry, so about 1% of the histories are judged only by the other checks |
| After it: 1,000 of those seeds with that one, and 3,000 without expiry | None failed |
| `audit` for 60 s with 4 members, on the bundled store and on PostgreSQL directly | No violation. 2,395 and 3,000 sessions were seen to end |
| The same through gateways | 2,384 sessions, and one `LATE`: a new process's first command, on a key with no expiry, ended after 3.779 s. Its thread started its next call 0.779 s after it, so that time seems to have gone by before the call was submitted. All ran on 5 cores |
| `audit --upgrade-from` 10fa530 | The first run crashed an old member, which the audit itself had told to use expiry. Nothing else was violated. With that mended, the same seed had no violation |

## What a table without expiry pays

Three alternating runs of a3942d6 and of this change, on 5 cores of a machine whose other cores were busy. The noise is far larger than any difference.

| | Before | After |
|---|---|---|
| `ReadBenchmark.owner`, ns; neither allocates | 229, 335, 317 | 213, 242, 246 |
| `CodecBenchmark.writeAtOwner`, µs | 4.1, 2.9, 2.3 | 2.0, 2.0, 2.9 |
| The same, bytes allocated | 1,936 | 1,960 |
| `tidewater` at 15,000 a second for 10 s: read p50, ms | 0.17, 0.16, 0.16 | 0.15, 0.16, 0.20 |
| The same: write p50, ms | 4.5, 2.9, 4.1 | 3.9, 3.9, 4.4 |
| The same: the members' cores | 0.76, 0.82, 0.81 | 0.82, 0.86, 1.01 |

So a write that runs code allocates 24 bytes more. The members' CPU was higher in all three pairs, in which this change always ran second. In the third the unchanged store's was up by a third too, against the first run.
That is not settled, and wants a quiet machine.

## A table without expiry, again

Members had seemed to use more CPU with expiry built in. So the builds before and after it (eb58bb0's parent and 19dfffb) ran at the same time on the same 7 cores, in three pairs of `tidewater`
with 4 members at 20,000 calls a second. The members took 1.51, 1.47 and 1.53 cores before, and 1.53, 1.49 and 1.51 after. The earlier gap was the machine's drift.

The rolling deploy's own test then failed, since it decoded PostgreSQL's raw values as text. That is the price of the header: a query on raw bytes must know of it, and only the view's `value` hides it.
