# A retry with a map in an Any was called reused

**Found by** a model-run test of the connectors: `RetryWithPackedMapIsCalledReused`.

**Cause.** `Any.pack` writes a map in the order in which it was filled, and only the outer message was sorted.

**Fix.** The receipt's digest is of bytes in which every listed packed type is sorted too. See [the design and its cost](../calls/kept-arguments.md).

**Tests.** `MessageRetryTest.thePackedMapsOrderDoesNotMatter`.
