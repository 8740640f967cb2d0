# `compareAndSet` never matched a default that varies

**Found by** a model-run test of the clients, with `CasNeverMatchesFreshDefault`. A new field defaulted to `Instant.now()`, and on an older value `compareAndSet(k, get(k), x)` was false for ever.

**Cause.** The stored bytes were decoded again for the comparison, and got another default.

**Fix.** After a mismatch, `FreshDefaults` takes from the expected value those parts that the stored JSON lacks and in which two decodings differ, and compares again. Passing over every missing field was rejected: 2 lives would then match a default of 3. So was storing the defaults, since a swap that returns false must change nothing.

**Cost.** A JSON swap that does not match encodes the value once more. If a missing field differs, it also waits 1.1 ms between the decodings, so that a clock of milliseconds moves. A default that happens to be the same twice, or one in an element of a `HashSet`, can still give false.

**Test.** `SameValueTest.aDefaultThatDiffersAtEachDecodingIsNotCompared`, which failed on 0.6.0, and `everyOtherFieldBesideItIs`.
