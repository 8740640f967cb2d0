# Results and loans can take a member past `maxMemoryBytes`

**Found by** reading, when [large transactions](../large-values.md#large-transactions-and-large-results) were bounded. It is open, and two programs show it.

| Program | Cap | Held | Its control | Cause |
|---|---|---|---|---|
| `GrownResultsPassTheCap` | 32 MiB | 326 MiB | 36 MiB | Calls are let in by the size of their procedure's earlier results, and keep their own until their callbacks run |
| `LentKeysPassTheCap` | 8 MiB | 24 MiB | 2 MiB | A lent key cannot be evicted, and only each borrower bounds its loans |

The second needs slow transactions. With quick ones the lender reached 20 MiB under a cap of 16.

**Not fixed.** No attempt was made. A hard bound on results was rejected before, since it turns applied writes into unknown ones.
