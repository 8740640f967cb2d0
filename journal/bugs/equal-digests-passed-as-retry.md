# Equal digests let another request pass for a retry

**Found by** model-run tests of the core and the clients: `EqualDigestPassesForRetry`, `HolderStoresIgnoredFieldPassesAsRetry` and `EqualBytesPassAsRetry`.

**Cause.** Either of two digests was trusted alone. That of the objects left out a field which their holder stores, and was the same for `null` and `Date(0)`, or for `int[]` and `long[]`.
That of the bytes was the same after a deploy had moved an ordinal, or changed a default that is left out.

**Fix.** If the first argument is kept, its decoding must agree. If it is not, JSON of one form must have the same checksum too. Equal bytes with another state count only if their legends agree, or for a large argument their forms. The digest names those types.

**Cost.** A true retry is unverified if a cipher's new key reads the first argument as something else, or if it is large and its class was renamed along with a change of form.

**What is left.** Over 1 KiB, your own codec's arguments still have one digest if they differ only in a sorted set's comparator, or are swapped between a field and its parent's namesake.

**Tests.** Six cases of `RetryCheckTest`. All but the one on the types of numbers were seen to fail without the fix.
