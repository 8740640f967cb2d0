# A codec's passing failure used up an order's id

**Found by** a model-run test of the core: `FailedEncodeUsesUpId`. A codec's `encode` threw for a moment, and every later retry of the order got that failure.

**Cause.** A failure leaves no receipt if it is a `CodecException`. What `decode` threw was wrapped in one, and what `encode` threw was not, so it counted as the function's own.

**Fix.** Every call of a codec's `encode` for a write goes through `Value.encodeBytes`, which wraps it.

**Cost.** A `put` whose own codec throws now gets a `CodecException`, with that exception as its cause.

**Test.** `RequestIdTest.aCodecThatCannotEncodeForAMomentUsesUpNoId` failed without the fix.
