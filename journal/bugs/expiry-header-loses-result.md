# A time to live cost a retry its result

A model-run test of the core found it, with `ExpiryHeaderLosesResult`. A retried `update` of 250 B threw `AlreadyAppliedException`, and so did one of 1,000 B whose key had only been renewed.

## Cause

The 20 bytes of the expiry header counted towards the 256 that are kept whole, and were part of the digest by which a larger result is known again.

A command could lose its result too. `Ledger` knew an update by its result being the value's very array, and a codec that makes no copy gives a command such a result.

## Fix

The size and the digest are those of the codec's bytes. A stored digest that covers the header still matches. `Writer` says whether a write is an update, which returns the key's `Value` itself.

A `put`, `putIfAbsent` or `compareAndSet` of a value within 20 bytes of the limit failed only when it ran, and used up its id. It now throws `IllegalArgumentException` at once.

## Cost

A member of 0.6.0 does not match the new digest of a value with a time to live. While it owns such a key, the retry of a large update gets `AlreadyAppliedException`, which is true, in place of the value.

`OldOwnerLosesNewResult` shows that, and is open. An owner of 0.6.0 compares exactly twelve bytes, which cover the header, so no receipt suits both releases.

| Option, none of them built | Why it loses |
|---|---|
| Store the old digest until every member is upgraded | Members are not told that, so it needs a new message from the coordinator. And meanwhile a renewal loses the result at every owner, which is this bug again |
| Store the old digest, and its expiry time in the ledger | A ledger can keep only the last few. Earlier results would be lost for good, to spare one upgrade |
| Recover the old time from the checksums | Its 64 bits use up theirs, so any value of that length would match |
| Keep such results whole | Up to 4 MiB for each update, through the whole retention |

## Tests

`RetryTest.aTimeToLiveDoesNotMakeAResultLarge`, `aValueWhoseTimeToLiveHasChangedIsStillTheUpdatesResult` and `aCommandsResultIsKeptWholeThoughItsCodecMakesNoCopy`. With the old code each threw `AlreadyAppliedException`.
`ExpiryTest.aValueWithNoRoomForItsTimeIsRefusedAtOnce` failed too. `ReceiptsTest` holds the digest as 0.6.0 makes it.
