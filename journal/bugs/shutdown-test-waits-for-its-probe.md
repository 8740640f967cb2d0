# The test of Spring's shutdown waited for its own probe

**Found by** CI on a full machine: `LifecycleTest.shutdownFinishesRequestsAndThenGivesKeysUp` failed once, after 40 s, with its slow request cut off.

**Cause.** It is inferred from that time, and was not repeated. The test polls until the web server refuses new requests, and only then lets the slow one finish. A poll that connects just as the server
stops listening gets no answer until the shutdown's 30 s are over, and that also ends the slow request. The library has no part in it.

**Fix.** A poll that has no answer after a second counts as "not yet". The test still waits for a refusal, and its assertions are the same.
