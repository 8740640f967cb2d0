# Copies of keys that everyone reads

## The problem

A shop's catalogue is read by every process and written once in a while. It has one owner, so in `catalogue` with 16 members 6% of reads were local, and the owner's engine carried the rest.

## Options

| Option | Outcome |
|---|---|
| A cache with an expiry at each reader | Stale reads |
| Invalidation with no lease | A dead reader blocks writes until its member's lease ends, 3 s |
| **A short lease on a copy, revoked before a write** (4c3fe0a) | Reads at heap speed. A write waits one round trip, or under 250 ms for a dead reader |

A reader renews all its copies from one owner in one message. That is still one message for each pair of members: about 138,000 a second at 128 members, by arithmetic. So readers
with more than four owners ask them to gather such keys at one, and a reader drops an owner whose renewals cost more than the reads that they save.

With 16 members at 750 calls a second each, the local share rose from 0.062 to 0.765. The rest are keys in the tail, read too rarely to earn a copy. In the simulation, where all the keys are read often, it is over 0.99.

## Wrong guesses

A key first earned copies by its reads for each version. A hot bank puts hundreds of writes in one version, so it qualified, and its writes waited for revocations. Writes are counted now (ea16b9f).

Copies also hid a key from `hot-keys`, since its owner no longer saw the reads. A test of the command found that. Each renewal now counts as a call.

## What must hold

| Rule taken out | Found by |
|---|---|
| The reader hides a copy when it is revoked | Seed 24 |
| The owner waits for revocations before it commits | Seed 4 |
| A copy's lease runs from when it was asked for | Seed 1077 |
| Only the answer to this revocation counts | A scenario test; 4,000 seeds missed it |
| A copy does not outlast its owner's lease | The same |
| The wall clock ends a copy after a suspend | The same |
| An owner that closes waits for its copies | `aClosingOwnerWaitsForItsLastCopy` |
| A reader that may have lost its copy is still waited for | `aReaderWhoseRenewalWasRefusedIsStillWaitedFor` |
