# Three faults in the digest of an argument's `transient` fields

**Found by** a model-run test of the last fixes to the clients. Each needs a codec of the user's own and a caller's id.

| Program | How it showed | Cause | State |
|---|---|---|---|
| `TransientLookupFailsCallWithId` | Every put of over 1 KiB threw the exception of a map that cannot be listed. No release had it | `ArgumentState.digestOfAllFields` iterates whatever it reaches, and caught only a concurrent change | Fixed: any exception there means "cannot tell". The program is its only test |
| `TransientTerrainDelaysCallWithId` | A put took 11.5 s, and 34 ms on 0.10.0 | `Digest.lengthOf` counts an object of the JDK as one step, so its serial form is neither bounded nor remembered | Fixed: a serial form, a message and a big number count by their size, and serializing stops at the bound |
| `SlotBagPassesAsRetry` | A put of 500 gold under the id of one of 100 returned, and stored nothing. 0.10.0 does the same | The digest sees neither the fields of a collection that keeps its own elements, nor synthetic ones | Fixed: the digest has them, and such an argument is a retry with other bytes only if that digest is equal, whatever its size |

**Tests.** `RetryCheckTest`, from `norDoesAFieldOfAListThatKeepsItsOwnElements` on.

**Cost.** A true retry whose bytes differ, as through a cipher, hears "unverified" if such a collection is laid out otherwise inside, if its `transient` fields lead past the bound, or if only one of the two tries was made by 0.11.0. It never hears that it is another request: these fields only decide between "retry" and "unverified".

The digest stays, since without it more requests passed for retries.
