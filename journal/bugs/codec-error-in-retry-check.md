# A codec's error in the check of a retry reached the engine

**Found by** a model's reading of the code. The check decodes the first argument on the engine's thread, and caught no `Error`, such as that of a class which this build lacks.

**Fix.** Whatever the comparison throws makes the call unverified. **Cost.** None.

**Test.** `RetryTest.aCodecThatThrowsAnErrorAtTheFirstArgumentOnlyLeavesTheCallUnverified` failed without the fix.
