# A codec that threw an `Error` cost its member the lease

**Found by** a model-run test of the clients, with `AssertionInDecodeDropsLease`. An old build's codec ended in `throw new AssertionError()` for a kind that it lacked. Each time that member took the key, its engine failed.

**Cause.** The engine decodes a sample of values to weigh them, and caught only some kinds of `Throwable`.

**Fix.** Whatever a codec throws there, the value counts as its bytes. Its readers get the failure.

**Test.** `HeapGaugeTest.aValueWhoseCodecThrowsAnErrorCountsOnlyItsBytes`.
