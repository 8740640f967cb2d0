# Code on large values

## The problem

A member has one engine thread, and commands and lambdas ran on it. An `apply` on 4 MiB of JSON took 37 ms, much of it decoding and
encoding, and every forwarded call and every write of that member waited meanwhile.

## Options

| Option | Why not |
|---|---|
| Send a large command back to its caller, to run as a lambda | It moves the value twice, and stalls the caller's engine instead |
| Run all user code on other threads | Two more wake-ups for each small write, and [wake-ups](../speed/wake-ups.md) are most of its cost |
| **Run it on one second thread, from 128 KiB** | Chosen |

The first two were not built. Safety rests on one rule: the effect counts only if the key still has the very value that it was
computed from. Making the key's other writes wait only saves work. Transactions at first stayed on the engine, since a lender fences its key
after a second. Since 72438ab they go to the second thread too, ahead of all that wait there; one that borrows all of its keys still does not. A large commit still holds up its shard's log. Beside back-to-back 4 MiB JSON commands, small reads now have a p99 of
1.2 ms and small writes 13 ms; the same was not timed before the change.

## What the first version got wrong

Commit 30396e4 passed its test and 2,000 simulated seeds, whose runs take 30 ms at most. A review then measured it on 200 KB values:

| Load | Before it | With it | Cause |
|---|---|---|---|
| 10 keys, 6 commands of 30 ms each | 60 of 60 | 22 of 60 | A job loses its hold after 200 ms, so it came back behind the next one, which voided its run |
| 16 lambdas of 30 ms on one key | 16 of 16, in 16 runs | 12 of 16, in 96 runs | The member reserved the key again while its last lambda was still running |

I had reasoned that each case made progress, which was true, and too slow for the deadline. The guard against blocking calls had also
missed the new thread. `LargeValueTest` covers all three.

## Large transactions and large results

A transaction counted only its argument against the bytes under way, and a key that is in use is never evicted. So 800 transfers between 1 MB
values could pin 800 MB. A command's result was not counted until it existed.

| Option | Outcome |
|---|---|
| The caller counts a transaction's keys | A caller that only transacts never sees a value, so it cannot learn their size. It also does not bound many callers at one runner |
| The runner refuses when it is full | Callers back off and lose their order |
| **The runner lines large transactions up before they load or borrow a key** | Chosen. A waiting one holds nothing but small loans that came with it, and the line is in arrival order, so it closes no cycle |
| Drop a large result while callbacks are behind, and fetch it again | A hard bound, but it turns applied writes into unknown ones, and the retries read the same results from the archive |
| **The caller learns each procedure's result size** | Chosen. It is the estimate that tables had already, and starts at 1 MiB |

The owner also stops running writes while uncommitted results fill twice its budget. Keys that had just been loaded used to skip that budget.

The line alone bounded memory and then collapsed: 6 to 21 transfers a second with 800 at a time, against about 100 with 16. The first guess was that
it started transactions that were nearly out of time, and refusing those did not cure it. The counters showed ten claims or more for each commit. Choosing a
runner takes a transaction's free keys ahead, outside the line, and they were evicted before their turn. Large values are no longer taken ahead.

With 800 transfers at a time on a 512 MB heap and a cap of 170 MiB, the counted bytes peaked at 171 MiB, and 243 and 214 transfers
a second succeeded, against 178 and 162 with 16 at a time (one run, on a busy machine).

That run later ran out of heap once in about ten tries, and only on a quiet machine. A transfer that waits in the line keeps the job of its thread's write before it, and that job kept the values that it had
read and made on the side thread: 4 MB that no budget counted. It needs many pairs of transfers with one lead, and enough speed to get through the first of each before the second expires. With 200 such pairs
it failed at once, and the heap dump had 285 MiB on that path. A job now lets go of them once it has run. The side thread also took its urgent runs newest first, so under lasting load the oldest would have
expired in line and kept their values there. That was found by reading, and they now go in order.

Two cases are still bounded only loosely. If a procedure's results jump from small to large while callbacks are stuck, the calls that have
started all deliver theirs. And a lender keeps each lent key in memory, which is bounded for each borrower and not for all together.

## Transactions on a table of unknown size

A value of a table that a member has never seen counts as 1 MiB, so its transactions waited in line as large ones. Behind a store that took 2.5 s, one waited 1.3 s for that guess,
and `SlowStoreTest` failed 3 of its 8 seeds. A trickle of such values, 100 a second for each table, now goes uncounted until the first arrives, as with results. A burst still waits. With that change alone, all 8 pass.
