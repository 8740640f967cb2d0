# Three faults in the digest of an argument's `transient` fields

**Found by** a model-run test of the last fixes to the clients. Each needs a codec of the user's own and a caller's id.

| Program | How it showed | Cause | State |
|---|---|---|---|
| `TransientLookupFailsCallWithId` | Every put of over 1 KiB threw the exception of a map that cannot be listed. No release had it | `ArgumentState.digestOfAllFields` iterates whatever it reaches, and caught only a concurrent change | Fixed: any exception there means "cannot tell". The program is its only test |
| `TransientTerrainDelaysCallWithId` | A put took 11.5 s, and 34 ms on 0.10.0 | `Digest.lengthOf` counts an object of the JDK as one step, so its serial form is neither bounded nor remembered | Fixed: a digest serializes each large object once. That one time has no bound, which `RetryCheckTest.anObjectOfTheJdkIsDigestedHoweverLargeItIs` shows |
| `SlotBagPassesAsRetry` | A put of 500 gold under the id of one of 100 returned, and stored nothing. 0.10.0 does the same | The digest sees neither the fields of a collection that keeps its own elements, nor synthetic ones | Open. [A fix was undone](../calls/fields-of-own-collections.md) |

**Tests.** The programs. `RetryCheckTest.aSharedObjectOfTheJdkHasTheDigestOfItsCopies` checks that remembering changes no digest.

The digest stays, since without it more requests passed for retries.
