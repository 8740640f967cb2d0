# A directory that is full

## The problem

In 0.3.0 a member that read ever new keys of 1,000 bytes killed a coordinator with `-Xmx2g` in under a minute, at 1.43 million
keys. It died again on every start, since its snapshot and log still held those keys. Reads of absent keys no longer reach the
directory, but writes and `prefer` can do the same.

The directory cannot simply forget a key: its owner may be serving reads from it.

## What to do when it fills

| Option | Verdict |
|---|---|
| Refuse new keys | Never dies, but one member's idle keys stop everybody's logins. |
| Recall keys | Needs no new message, and reaches entries whose owners never heard of the grant. But the directory cannot tell hot keys from idle ones. |
| Ask owners for so many idle keys | The owner knows which. A member of 0.3.0, or a stuck one, does nothing. |
| Expire the largest owner | Always works, and costs that member its whole cache. |

All four are used, from the third row at 80% to the last at 100%, and only against members that hold more than the average.
With a heap of 256 MiB, 12,000 puts or `prefer` calls a second on new keys of 1,000 bytes ran for 80 s with no error. The
directory stayed at 69 to 78% after the first seconds, so it never came to recalls, and a key that was being read stayed with its owner.

Fullness counts the bytes of owned keys, not of arrays. Arrays also hold keys that are free and not yet swept, so steering by
them would need constant sweeping. They stay within a quarter above the peak of the owned bytes.

## Starting on what 0.3.0 left

A limit at the leader does not help a replica that must apply a log written without one, or by a leader with a larger heap.

| Option | Verdict |
|---|---|
| Keep a 128-bit digest instead of the key | 40 B for any key. But a snapshot could not be sent to a replica of 0.3.0 during an upgrade, and no key could be recalled. Not built. |
| Drop keys while loading | Unsafe while their owners live, and replicas would differ. |
| **Put what exceeds 60% of the heap in mapped scratch files** | A segment was already two flat arrays, so it became one `ByteBuffer`. |

The folder of the coordinator that had died above started in 13 s with the same heap, at 130%. Its member, still of 0.3.0 and
still asking, had most calls refused for 30 s while recalls took it down to 90%, and then ran at 22,000 reads a second with none refused.

Two more ways to exceed the heap were found by reading. Installing a snapshot kept the old table until the new one was whole.
And the limits on waiting requests were counts: 500,000 waiters with keys of 1,000 bytes are over 1 GB. They are now bytes too.

## An empty coordinator with a clock that has gone back

Ids and epochs start from the wall clock. Epochs heal, since a fenced claim makes the member ask for a higher one. Ids did not:
a partition would take an earlier member with a higher id for one that had just joined, and never see it expire. An empty
coordinator already listens for one lease before it admits anybody, so it now starts above every id that it hears in that time.
If no earlier member is running, nobody can use such an id. `rebuild-coordinator` needs no clock at all.
