# `close` gave up on calls in flight

**Found by** model-run tests of the clients.

| Program | How it showed | Cause | Fix |
|---|---|---|---|
| `CloseAbandonsPutAll` | `close` finished 64 of 500 puts | Later rounds counted as new calls | A `putAll` or `getAll` that began before the close may go on |
| `CloseCutsLongCallShort` | A put with a timeout of 30 s ended as unknown after 3 s | The wait was the builder's timeout | It is the latest deadline of a call in flight |
| `CloseOfKilledMemberBlocks` | The test kit's killed member took its timeout and 5 s to close | It waited for an engine that had stopped | A stop counts as the end of the close |

Each put of a bulk call moves the deadline, and nothing else does. So a `putAll` whose executor is itself waiting in `close` holds it up for one timeout, not for ever.

**Cost.** `close` can take as long as a `putAll`, or as the longest timeout of a call that a dead shard holds up.

**Test.** `ClosingTest`.
