# Outcomes: never telling a caller what is not so

## The problem

The protocol of 0.3.0 was sound, but five ordinary situations gave a caller a wrong account of its write.

| Situation | What 0.3.0 said | What had happened |
|---|---|---|
| Direct memory ran short while a commit was encoded | not applied | The call was registered before the send threw, and was resent |
| A retry from another JVM, with a `Map.of` in its argument | failed, nothing changed | The first try had taken the gold |
| A retry under the library's id after the retention | it ran | The docs say that it does not |
| A `Transfer` with the name of a registered `Command` | applied | The command ran, on the first key |
| A result that the caller could not decode | `CodecException`, "unchanged" | It had committed |

## A turn that throws

| Option | Why not |
|---|---|
| Treat a failed send as a lost message | Mends that one case. Any allocation can throw between two steps |
| Note the doubt before each step that can cause it | Dozens of places, and each new one must remember |
| Mark every call as in doubt, and clean the old state up in silence | Built first (993e420). The clean-up walks over the very state that is broken. With throws injected, 13 of 1,659 seeds leaked, hung or threw again |
| **Throw the engine away, and end all that had entered as unknown** | Chosen. Nothing of the old state is read again |

To find such faults, the simulation loads the library through `AllocationLoader`, which puts a call at every `new`, every
capturing lambda and every growth of a collection. `Mishaps` makes one of those throw, or a send, a clock reading or a codec,
and sometimes the next few too, which strikes the recovery. Class initialisers are spared, since they run once in a JVM and a
seed would not replay. So are the value and codec packages, which keep caches; their throws are the codec's.

`./leasehold sim --fault THROW` then found three faults in the engine that had been designed for this:

- **The lease keeper had no recovery.** A throw while it resent left its request with no timer, and the member never joined again.
- **Its first mend joined twice.** A request whose sending threw could not be cancelled, so its late reply gave the member a lower id
  than it had just had, and its peers dropped all of its calls as repeats.
- **A new engine answered "gone" to a repeated message** whose first copy the old engine had committed. The caller took that for "not
  applied". The same answer gave the call's loans back as unused. "Gone" from a peer now means doubt.

## A reused id, and a result that is gone

`UpdateFailedException` promises that nothing changed, so neither case may end in it or in a subclass of it. One exception for
both would make callers inspect it, for one is a bug in the caller and the other a success. So there are
`RequestIdReusedException`, which says how the first request ended, and `AlreadyAppliedException`.

`outcomeOf` reads the store and not the owner, so it works while the owner is dead. It holds "applied" back as a direct read
does, or the next read at the owner could show the value from before. A rival was to run a refusal under the same id, which would
make "no" final. A question that cancels an order was judged too surprising; a retry settles it as well.

## Fingerprints

A request has the same id and "equal arguments". The encoded bytes of a set differ between JVMs, so the fingerprint now also covers a
canonical form. No gate says that all members are new, since an old one may always be started, and 0.3.0 compares all 64 bits.

So the low 33 bits stay what they were, and the canonical checksum goes above them, only if it differs. Two requests match if either
part does. The store and the wire show an old member only the low bits. A receipt of 0.3.0 whose set came in another order
still fails to match, since its bytes are gone; that caller hears that the first request took effect.

The kind of a procedure travels above the 32 bits of its version, which 0.3.0 cuts off, so it needs no new message. In one process, a
procedure that is not equal to its registered namesake runs as if it were unregistered. Refusing it would have broken programs
that build the same command in two places.

## Receipts that held values

`update` returns the key's new value, so its receipt was a copy: 1,000 updates of a 100 kB key left 1,000 copies after a delete.

| Option | Size | Why not |
|---|---|---|
| A patch against the next value | The change | Needs the whole chain of later writes, and one whole copy after a delete |
| Return the present value to a retry | none | A wrong answer whenever the caller reads a number out of it |
| Encrypt results under a secret in the row, which `erase` drops | The value | Solves erasure only, and not for the receipts of 0.3.0 |
| **Keep up to 256 B, and otherwise a digest** | 12 B | Chosen. That backup is now 63 kB, with no copy |

A retry still gets the value while the key has it, and the library's own retries match the digest against what they computed. In the
row a result stays whole, since an old owner parses the row. It is digested when it moves to the archive, or the key is deleted.
Commands' results are kept whole, so a caller who needs a large result on every retry has a way.

`erase` keeps each receipt's id and outcome. Dropping the receipts behind a mark in time was simpler for the stores, but one id dated
ahead would have made the key answer "unknown" for an hour. What a transaction returned stays with its other keys until they are erased.
Splitting the result among the keys, so that any erasure destroys it, would make each retry read all of them.

## Waiting inside an update

Every blocking read now asks whether its thread is in user code. A thread-local would be allocated by each virtual thread, and
one shared counter would be written by every command and read by every read. So there is a counter for each of 256 stripes of threads.
A future that was made inside an update refuses `join` there, even if it is complete.

## Caveats that were reread

| Caveat | Can it be detected? |
|---|---|
| A retry with another time is another request | No. Names may be reused on purpose, and the archive is keyed by time |
| A new build changes the form of an argument | The retry now hears that the first request took effect |
| Both clocks of a machine freeze | Only afterwards, and no write goes wrong |
| A function is not pure | No, and one run takes effect in any case |

## Two false alarms of the simulation

Seed 15084689 of 0.3.0 had two unanswered deletes that together explained a transfer, and the checker tried such a step only where it
alone did. It now tries one that helps any part of a step, and checks an objection with a search that tries them all.
In seed 15002508 a simulated stall of the log, of up to 2 s, fell within the 5 s allowed for a start with no fault. Stalls now begin
once the members have joined, and the limit is the same. Both seeds pass on 9ee0334 with these changes.

## An answered request that had "not run"

In seeds 5014608, 5024114 and 5028933 of 8716e8d, `outcomeOf` said `NOT_SO_FAR` of a request that had been answered. The checker was
right and so was the search: a shard's old leader had answered it under its lease, after the new leader had committed the request.
Each seed had two elections within half a second. The first winner urged the second, but its promise to its own predecessor kept it
from voting, and the simulated group took the lease only from voters.

A real leader gives the lease up as it sends the urging, in `RaftCalls`, so the fault was in the model. The simulated group now does the
same, and no check has changed. `GroupTest` holds fifty elections 200 ms apart, and requires that no lease outlives any of them.

## Transfers that timed out beside members of 0.3.0

In seed 5038828 a transfer timed out with no fault. A transaction first asks for all of its keys at once, on the terms that none
makes it wait. A member of 0.3.0 has no such request and got the one that waits, so transactions held keys out of order, and each
cycle took a timeout of 200 ms to end. Such a request is now refused unsent, and the transaction borrows in order.
A peer that has not been heard for a second is still asked, since its release is not known without a connection.

## Three outcomes that lied in 0.4.0

**A first `update` threw `AlreadyAppliedException`.** After a reset connection the library sent the same result again, the owner had only its
digest, and the caller compared that with its earlier attempts but not with the one that was still out. It now compares all of them. An erased receipt has no digest. But if
the id is the library's and only one attempt is in doubt, that attempt is the one that landed. With 20 resets in 10 s, all of 46,515 updates returned.

**An erased `false` became a success.** A mismatch was stored as "applied, with the result false", and an erasure keeps only outcomes.

| Option | Why not, or why |
|---|---|
| Let an erasure keep results of one byte | It would mend receipts of 0.4.0 too, but keeps a byte of a player's data, and changes both stores |
| A fourth outcome | Its ordinal is stored, and older processes would fail on it |
| Answer "unknown" after an erasure | Honest, but no retry would ever settle |
| Store the mismatch as a refusal (fa90e98) | Built first. The audit through an upgrade found that an old member's retry then threw `RefusedException`, where the first try had returned false |
| **Store it as a result of nine fixed bytes, which an erasure turns into a refusal** | Chosen. Old members read any result but one as false. The outcome alone now gives the result of `put`, `delete`, `erase` and `compareAndSet`, so they never lose it |

The procedure has a new name, so that an older owner does not run it and store the old result. The simulation's checker had an allowance for
"a compare-and-set that may have changed nothing", which was this very fault. It is gone.

**A retry beside 0.3.0 was told that it had failed.** Members marked receipts as soon as a shard's *leader* was upgraded, and an old replica that led later showed the
marks to old members. The member cannot know the group's level, and a new message for one release seemed too much. So the shard rejects a commit with marks until its whole
group is upgraded, as it does an erasure, and a member that is rejected by a shard that never took one writes none for 5 s. That costs a fence every 5 s, during the upgrade only.
