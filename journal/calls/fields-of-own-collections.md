# Why a retry's check does not look into an own collection's fields

**Problem.** Another request passes for a retry if it differs only in a stored `transient` field of a collection that keeps its own elements, or in what an object has captured: `SlotBagPassesAsRetry`.

**Tried.** [The patch](../attempts/fields-of-own-collections.patch) put those fields into the digest of all fields, and took such an argument for a retry only if that digest was known and equal.
It also counted a serial form, a message and a big number towards the digest's bound. Its tests passed. We guessed that it would cost only rare retries an "unverified". A test of it found:

| Fault | In 0.11.0 | With the patch |
|---|---|---|
| [A true retry stops the member](../bugs/retry-walks-world-on-engine.md) | 6 to 19 ms | Other keys' puts fail at 3 s |
| [A first put fails](../bugs/absent-class-behind-outer.md) | Stored | `NoClassDefFoundError` |
| [A true retry is unverified](../bugs/sealed-multiset-retry.md) | The first outcome | `UnverifiedRetryException`, also across the two releases |
| [JSON has the same gap](../bugs/json-slot-bag.md) | Wrong answer | Wrong answer |

| Option | Verdict |
|---|---|
| Bound the walk, and catch the error | Not built. It would mend the first two. But a walk that gives up must say either "retry", which is the old bug, or "unverified", which is the third |
| Keep only the bound on objects of the JDK | An argument that leads to a `BitSet` of 2 MB has a digest in 0.11.0, and had none with the bound. A true retry needs that digest if its bytes differ |
| **Undo it all, and remember each large serial form within a digest** | Chosen. Every digest and verdict is that of 0.11.0, and `TransientTerrainDelaysCallWithId` stays fixed |

Three faults in plain use are worse than one that needs a stored `transient` field and a reused id.

**Left.** `SlotBagPassesAsRetry` and `JsonSlotBagPassesAsRetry` are open. One very large object of the JDK still costs a call the time to serialize it.
A sound fix must know which fields a codec stores, and the objects alone do not tell.
