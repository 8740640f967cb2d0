# What a test of 0.12.0's HTTP module found

No write was lost or applied twice. The finds were in what clients are told.

| Find | Fix | Test |
|---|---|---|
| The Node example reported a plain failure when a try with an unknown outcome was followed by a final `not-run`, such as a withdrawn token's 401. A shop that copied it could sell again what it had sold | It says that the outcome is unknown, and names the key, for each purchase in doubt | `NodeOutcomesTest` |
| The example took `resultLost`, an applied purchase, for a failure | It reports the purchase | `NodeOutcomesTest` |
| `{"Gold":5}`, `{"gold":null}` or an enum sent as a number, all usual from C#, were answered with advice about "stored" data: add `@Retired` or `@Reinterpreted`, which lose data | `BadValues` says what is wrong with the body. It matches on the codec's words, which the test guards | `ValuesTest` |
| The manual said that a `PUT` never resets a field that it leaves out. It does if another object of that class in the body has the field | The manual says so. Generated clients leave out nulls, so that is by design | |
| The manual did not say that a field missing from an argument is 0, which UUIDs and characters make a key, that an `Instant` must be in UTC, that an `ETag` is of the contents, or how `tokens` finds the cluster | It does | |

## What held

A Node client called three members as real processes on the bundled store, on four busy cores. It ran commands, transfers, transactions, conditional and plain `PUT`s and `DELETE`s, and sent a third of them three times at once.
It dropped one connection in six within 30 ms, repeated old requests at random, and checked each answer and each key against its own books.

| Run | Writes | Faults | 503s; 504s | Wrong |
|---|---|---|---|---|
| Members killed and paused, and bursts of 3,000 calls | 45,487 | 13 | 1; 4 | 0 |
| Also servers paused, a timeout of 700 ms, a slow hot key, bursts of 5,000, and a watch at each member | 26,932 | 8 | 59,829; 1,661 | 0 |
| Also 3,674 calls given up after a first `not-run`, which must never apply | 29,196 | 9 | 25,908; 653 | 0 |

About 200 single requests tried types, keys, old and early ids, sizes, queries, missing rights, a right lost during a watch, TLS and the limit on connections. None got a 500 or stored a changed value.

## A right on a table of another type

Such a `run` right is accepted, since a procedure's class of values is erased. Nothing wrong was stored, but on an absent key the client got 503 `incompatible` with `retry` true, for ever. It now gets 422 `wrong-type`, which names the right; `RightsTest`.

Not tried: a compiled C# client, speed, proxies, slow clients, and faults of PostgreSQL.
