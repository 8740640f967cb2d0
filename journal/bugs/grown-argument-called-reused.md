# A retry was called reused after its argument had grown

**Found by** a model-run test of deploys: `RetryWithGrownArgumentIsCalledReused`, where a `Long` became a record. A Protocol Buffers message that gained a field did the same.

**Cause.** A first argument in a form that no deploy changes was taken to prove any difference, though the codec itself may be replaced, and a message may gain fields.

**Fix.** The receipt names its format, and arguments of two formats are unverified. Messages of two builds are reused only if they differ in a field that both have set. See [the design and its cost](../calls/kept-arguments.md).

**Tests.** `RetryCheckTest.anArgumentOfAnotherFormatProvesNothing` and `MessageRetryTest.aFieldThatOneBuildLacksProvesNothing`.
