# One `Error` ended a mirror or a ranking

Found by a model-run test of other testers' leads. In `MirrorEndsAtHandlersError` one allocation that was too large ended the mirror's thread, while it went on saying that it was ready.

**Cause.** `Follower` caught only exceptions and two kinds of `Error`.

**Fix.** Only closing ends that thread now. A handler is called again after any `Throwable`, and any other failure starts the reading again. Both are logged after the pause, since the heap may be full. A ranking whose tree was interrupted in the middle of a change drops it, and is not ready until it has read the table again.

**Cost.** None.

**Test.** `MirrorTest.aHandlerThatThrowsAnErrorIsCalledAgain` fails on 0.12.0.
