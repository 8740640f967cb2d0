# A plain Throwable stopped a consumer in silence

**Found by** a model-run test of feeds and timers, in 0.9.1: `ThrowableStopsConsumer`.

**How it showed.** A handler threw a `Throwable` that is neither an exception nor an error, as Kotlin can. It was never called again, and `problems()` was empty.

**Cause.** `HandlerThread` caught only those two, so the batch never ended.

**Fix.** It catches `Throwable`, as the code that runs procedures does. That costs nothing.

**Test.** `FeedTest.aHandlerMayThrowWhatIsNeitherAnExceptionNorAnError`.
