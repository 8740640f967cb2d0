# A stale swap succeeded beside a time of loading

**Found by** a model-run test of suspected bugs, with `StaleSwapLosesItem` (J38). A player's items were in a `transient` helper that accessors store, and that also noted when it was loaded. Two swaps from one reading both returned true, and a sword was gone.

**Cause.** [An earlier fix](stale-swap-accessor.md) compares such fields, but passed over the whole of one on which two decodings disagree. It also took two values for the same if one of them could not be encoded.

**Fix.** `Noise` finds the smallest parts in which two decodings of the stored value differ: a field, an entry of a map, an element, or one field in all elements of a set. Only those are passed over.
One array or text may hold both noise and state, so if the two decodings encode alike, the expected value must encode so too. A value that can be written differs from one that cannot.
The separate list of fresh defaults to pass over is gone, since they are noise as well.

The bytes alone would not do, since they show nothing through a cipher. Nor would passing over a noisy field in all objects of its class: one class may hold a time of loading here and a time of purchase there.

**Left.** State that shares one text or array of primitives with noise is passed over if the bytes differ at each encoding too. In a value with a hash set or map, it is also passed over if its change only reorders the bytes.

**Cost.** Only where an excused field differs: three more encodings, and a comparison for each level above the noise. Not measured.

**Test.** Three cases of `ExcusedStateTest`, which failed before.
