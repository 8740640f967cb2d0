# An exception's message digested its whole write

**Found by** a model-run test of [the fix](other-call-under-exceptions-id.md) that put digests into ids: `TimedOutWritesEndLate`, `TimedOutPutAllStallsHealthyShard`. It was never released.

**How it showed.** A shard paused under 150 asynchronous puts of large values. Their callers heard of a timeout of 2 s after 3.8 s.

**Cause.** The digests were made when the message was first asked for, which was meant to be rare. But the JDK asks for it whenever an exception passes a stage of a future. `putAll` also asked for each id, and then threw its digests away.

**Fix.** The message shows the id with a fixed ending in place of the digests. That is enough to look the request up, and no call passes for a retry under it. Only `requestId()` and serialization make the digests. `putAll` keeps the bare id of each try.

**Test.** `RetryIdentityTest.theMessageRunsNoCodecAndItsIdLetsNoOtherCallPass`.

**Cost.** A true retry under an id that was copied from a message throws `UnverifiedRetryException` if the first try was applied.
