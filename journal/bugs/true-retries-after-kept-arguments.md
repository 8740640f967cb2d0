# True retries lost their results, or stopped an old instance

**Found by** model-run tests of the core and the clients.

| Program | Cause | Fix |
|---|---|---|
| `RetryStopsOldInstance` | The comparison decoded a canary's argument through a codec that wraps Protocol Buffers, which counted as showing it to the program | The comparison collects what its decodings lack, and the call is unverified. The wrapped messages' fields count as a part of the format |
| `ReorderedRetryLosesResult` | Over 1 KiB, any set `transient` field made the digest doubtful, since the codec might store it | Such a call also keeps a digest of all fields |
| `TrueRetryIsCalledReused` | A codec that takes any class has one form, whatever that class gains | The call keeps a digest of its objects' declared fields. If the first argument now decodes to others, it cannot prove a reuse |
| The same, with `packed` | Messages with other bytes were not parsed | They are compared by value |

**Cost.** With your own codec, one more walk over the argument for each write under a caller's id, and two if it is large and has `transient` fields. 8 more bytes of receipt for an argument with such fields.

**What is left.** A builder's changed limit, [like a factory's](factory-hid-reused-id.md), and a list of over 1 KiB that a deploy has packed.

**Tests.** `RetryCheckTest` and `MessageRetryTest` have a case for each of the last three, which failed without the fix. The first has its program, and a case that was added with the fix.
