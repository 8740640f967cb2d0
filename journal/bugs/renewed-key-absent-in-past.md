# History showed a renewed key as absent

**Found by** a model-run test of the core: `PastShowsRenewedKeyAbsent`.

**How it showed.** An `update` renewed a session in its last moment. `History.at` said that the key was absent for some milliseconds, and a restore to that moment deleted it.

**Cause.** A record was dated when its write had ended, which was after the old value's expiry. A command that ran at the owner had the same gap.

**Fix.** If the old value's time ran out while the write's function ran, that key's record has that very moment. The owner knows when a procedure began, and a lambda's result says whether it found its value alive.
Going by the start of the key's reservation would have needed no new bit, but a later reservation replaces that time.

The first fix counted from the call's arrival, and gave all keys of a transaction that time. A model-run test of it, `TransactionIsDatedBeforeEarlierWrite`, showed a purse's records going backwards: the purse had been written while the transaction waited for a loan. Now only the key whose value expired is dated so, and only from the start of the function.
The test then failed once in CI, and rightly: when `TurnGuard` took the turn from a slow lambda, the value was looked at again, after its expiry. The test now has a function that is slow enough for that.

**Test.** `PastExpiryTest`.

**Cost.** One more reading of the clock for a lambda on a value that expires. An owner of 0.12.0 is not sent the bit.
