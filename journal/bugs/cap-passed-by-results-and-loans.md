# Results and loans can take a member past `maxMemoryBytes`

**Found by** reading, when [large transactions](../values/large-values.md#large-transactions-and-large-results) were bounded. Two programs showed it.

| Program | Cap | Held | Its control | Cause |
|---|---|---|---|---|
| `GrownResultsPassTheCap` | 32 MiB | 326 MiB | 36 MiB | Calls are let in by the size of their procedure's earlier results, and keep their own until their callbacks run |
| `LentKeysPassTheCap` | 8 MiB | 24 MiB | 2 MiB | A lent key cannot be evicted, and only each borrower bounds its loans |

The second needs slow transactions. With quick ones the lender reached 20 MiB under a cap of 16.

**Loans are fixed.** `LargeLoans` refuses a further large loan once those that are out fill the cap, except to the borrower of the oldest, which can therefore always finish. `LargeLoansTest` held 18 MiB without it.
`LentKeysPassTheCap` passed three times and was deleted.

**So are results.** While answers fill the room that callbacks have, a large one of over twice the expected size is dropped, as if the network had lost it. The call is made again once they have caught up,
and a write then gets its result from its receipt. Values of reads had the same bug and have the same fix.

| Option | Why not |
|---|---|
| Fail such a write at once | It turns applied writes into unknown ones whenever callbacks are slow. The fix does so only if they stay stuck until the deadline |
| A forward says how many bytes are set aside | A new message and a second round trip for every answer that grows, even when there is room |

The program's heap grew by 451 MiB before, and by 33 MiB in each of three runs after, so it was deleted. Two tests of `GrownAnswersTest` fail without the fix, and the third shows that such a write runs once.
