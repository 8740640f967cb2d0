# A watch gave a value that had been erased

Found by a model-run test of the core. In `WatchShowsExpiredValue` a wait timed out, and a later wait got a value that had expired or been erased 3 s before.

**Cause.** The state that arrived for the wait that was given up was kept for the next, however late that came, and nothing kept it up to date.

**Fix.** The next wait has the key read again. That alone would starve a caller that polls with timeouts shorter than a read. So if that wait is given up as well, the state is kept, and the engine goes on following the key.
It is dropped when a read fails, the owner is lost or the value's time comes. Such a poller can lag by an alarm and a read, or by up to 3 s if it is cut off from the owner alone, which is when the check of its alarms fails.

A watch now remembers digests and not values, since it must compare with the last state that was received as well as with the last that was given.

**Cost.** One more read after a wait that was given up, and a SHA-256 of each state that is found.

**Test.** `GivenUpWaitTest`. Without the fix the next wait got the old value after an erase, a delete and a write, and a key that had gone back to the last received state gave it again.
