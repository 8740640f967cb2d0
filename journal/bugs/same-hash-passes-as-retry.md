# A payment to another key got the first result

**Found by** a model-written review: `PayeeWithSameHashPassesAsRetry`. `player-BB` was "paid" under the id that had paid `player-Aa`.

**Cause.** Keys were digested by `String.hashCode`, and arguments by 28 bits of a CRC.

**Fix.** Each is now 64 bits of SHA-256. See [the design and its cost](../calls/kept-arguments.md).

**Tests.** `RetryCheckTest.keysWithOneHashCodeAreDifferentKeys` and `argumentsWithOneChecksumAreDifferentArguments`.
