# Callbacks of combinations that wait for another combination hang

**Found by** a model-run test of the fix for `CombinedWaitsTakeEveryCallbackThread`. **Open.**

**How it showed.** 5,000 logins, each an `allOf` of two reads, had callbacks that waited for one more `allOf`. None had ended after 30 s, and `isLive()` was true.

**Cause,** from the code. The fix has 16 threads end the calls from whose futures no stage is derived. The logins' reads are such calls too, so each of those threads blocks in a login's callback.

**Fix.** None is kept. [A thread for every blocked callback](../calls/waiting-callbacks.md) ends it, but lets another service's outage take all of the machine's threads.

**Test.** `CombinedLoginsTakeEverySifter`, which is expected to fail.
