# The example answered 406 after it had charged

**Found by** a model-run test of the clients, with `curl`. A purchase with `Accept: text/plain` took the gold and answered 406, though the example says that a 4xx has changed nothing. Text with half of a surrogate pair got a 503, so a client would repeat it for ever.

**Cause.** Spring chooses the answer's type after the handler has run, unless the mapping names it. And the example takes every `CodecException` for a deploy's.

**Fix.** The mappings that return a body name their type, and `Texts` refuses such text with a 400.

**Tests.** `GameServiceTest.aCallWhoseAnswerTheClientCannotTakeChangesNothing` and `textThatNoBuildCanStoreIsNotRepeated`, which both failed without the fix.
