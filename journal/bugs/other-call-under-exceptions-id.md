# Another call under an exception's id passed for its retry

**Found by** a model-run record of clients' requests: `OtherCallPassesForRetry`. It had been a known issue.

**How it showed.** A deposit with no id ended as unknown. A larger deposit, a `put` and an `erase` under the exception's id all returned, and did nothing.
The reverse held too: if another call had run first under that id, `retry()` returned that call's result.

**Cause.** The receipt of a call with no id does not say what was asked, and matched every request. So did the stamp of `retry()`.

**Fix.** The exception's id carries the digests that a receipt keeps of a call with large arguments (`CarriedCalls`). A later call whose digests are the same is sent as before. Any other is stamped as unproven. Its owner then says "reused" of a receipt that has no call, and `RetryCheck` compares it with the id's digests, by the usual rules. `retry()` has a full stamp.
[The options](../calls/ids-that-carry-their-call.md) are in their own file.

**Test.** `RetryIdentityTest`.

**Cost.** Such an id's text is 30 to 70 characters longer. The digests are made when the id is first asked for, so a write that succeeds pays nothing.
An `update` with no text cannot be repeated from another process for its result: that call throws `UnverifiedRetryException` if the first was applied. Ids get their digests from the cluster's level 0.13 on.
