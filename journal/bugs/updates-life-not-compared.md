# An update with another time to live passed for a retry

**Found by** a model's reading of the code. A permanent `update` under a used id returned, and the key expired.

**Cause.** Its receipt kept no time to live. **Fix.** It does, and the call is unverified, like a `put`.

**Cost.** A retry must go through a view with the same time. Two cases of `RetryTest` on the size of results retried through another view, and now use the first one.

**Test.** `RetryTest.soIsAnUpdates` failed without the fix.
