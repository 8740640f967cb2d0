# One fetch for many watches, and timers that pass a backlog

## The problem

50 members each watched a value of 3 MB, whose owner had a link of 250 Mbit/s and a heap of 128 MiB. One change should take 4.8 s and 150 MB. On 0.11.1 the fleet moved 2.4 GB and never finished.
The owner dropped the answers that did not fit its buffers. The others came after their reads had been sent again or had timed out, and were thrown away. Each watch also read for itself, so a member with a thousand watches on a key fetched each change a thousand times.

## What was tried, in order

| Change | That scenario |
|---|---|
| A watch's read may last 30 s, takes a slow copy's answer, and leaves the store alone while its owner is sending. The owner has watchers ask again while it has over 8 MB unsent | All heard, but 450 to 630 MB moved, and the key was taken from its living owner |
| Also: a peer is not silent while pieces of a large message keep arriving | No change. Undone |
| **Instead of the limit on unsent bytes: the owner has at most 2 MiB of such answers unconfirmed** | 154 MB, in 8.2 and 8.6 s from the first watcher to the last |
| **The same with 4 MiB** | 154 MB, in 5.2 and 5.3 s. The median of the owner's small writes fell from 41 to 11 ms |

The limit on unsent bytes failed because the kernel's buffers took most of the copies, so dozens of connections still shared the link. They stalled for longer than the 300 ms after which a peer counts as silent, and all 50 watchers then turned to the store.
Only the receiver knows that a value has arrived. It says so with the `Check` that it would have sent for its alarm anyway, and an answer that is not confirmed stops counting after a second.

## One read for a member's watches on a key

`WatchedKey` has one read and one alarm for all of them, and computes the state's digest once. 50 watches fetch a change once, where they fetched it 50 times.

- A new watch must get the present state, so it needs a read that begins after it has asked. It then joins the older alarm, which rings for all that a newer one would.
- No value is kept for a watch that is not waiting. It asks later, and shares that read with all who ask then.
- 256 watches are told in each tick of 2 ms, so 100,000 take 0.8 s, and other keys' calls go on meanwhile. Each still decodes the value for itself, on a callback's thread.

## One key's backlog of timers

A runner goes through its due timers in the order of their times, 128 at once. So a key with 8,000 due timers held up all others in its quarter of the keys until it was through, which takes 3 s with commits of 50 ms.

| Option | Verdict |
|---|---|
| Skip the key's further timers, and begin the next pass | Every pass would read the whole backlog |
| A query that starts at a time, or leaves keys out | Best, but both stores' queries would change |
| **A second place in the queue (`LookAhead`)** | Chosen. It reads over the backlog once, 2,048 at a time, and then follows the queue's end. What it finds has a window of its own |

In `TimerBacklogTest` the other keys' timers now run within 1.1 s of their time, with under half of the backlog done. This was measured only in the simulation.

## What stands in the way

- A watch that the store answers has no alarm, and fetches the whole value again twice a second until an owner answers. A read that names the version that it has would end that.
- A scenario in which a value of 4 MiB fills a simulated owner's memory saw the second watcher served later than expected. That was not explained, and the limit is tested by `AlarmsTest` alone.
- The look-ahead must still read a backlog once, and a flood that is spread over many keys is no backlog to it.
