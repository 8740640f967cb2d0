# Results and loans can take a member past `maxMemoryBytes`

**Found by** reading, when [large transactions](../large-values.md#large-transactions-and-large-results) were bounded. It is open, and two programs show it.

| Program | Cap | Held | Its control | Cause |
|---|---|---|---|---|
| `GrownResultsPassTheCap` | 32 MiB | 326 MiB | 36 MiB | Calls are let in by the size of their procedure's earlier results, and keep their own until their callbacks run |
| `LentKeysPassTheCap` | 8 MiB | 24 MiB | 2 MiB | A lent key cannot be evicted, and only each borrower bounds its loans |

The second needs slow transactions. With quick ones the lender reached 20 MiB under a cap of 16.

**Loans are fixed.** `LargeLoans` refuses a further large loan once those that are out fill the cap, except to the borrower of the oldest, which can therefore always finish. `LargeLoansTest` held 18 MiB without it.
`LentKeysPassTheCap` passed three times and was deleted.

**Results are not.** A hard bound on them was rejected before, since it turns applied writes into unknown ones. A forward would have to say how many bytes its caller has set aside, so that the owner can turn it away before it runs.
