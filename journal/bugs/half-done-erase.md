# Nobody finished a half-done `erase`

**Found by** a model-run test of the core: `AppliedEraseKeepsArguments`.

**How it showed.** A key was erased while another shard was down, and the call ended as unknown. `outcomeOf` then said that it was applied, but ten partners' histories kept a private note for good.

**Cause.** Only the caller took the second step, which removes the key's arguments from other keys' records.

**Fix.** The store takes it too. A shard files a record with the erasure (`OwedErasures`), which moves and is backed up with its key. Its leader asks every shard, and deletes the record when all have answered. PostgreSQL removes the arguments in the erasing transaction.

| Other option | Why not |
|---|---|
| Commit a timer with the erasure | Every cluster that erases would poll for timers from then on, and a member with no commands runs none |
| Remove the arguments first, while the owner holds the key | A busy key cannot be held for that long, and an erasure that then failed would have taken arguments |
| Have `outcomeOf` finish it | Nothing happens unless somebody asks |

**Tests.** `HistoryErasureTest`, with a change of leader and a move, and PostgreSQL's `HistoryTest`.

**Cost.** Where history has been used, each shard is searched twice for an erasure, and the key's shard logs one more step for up to 64 of them. On PostgreSQL the erasing commit takes longer by the key's transactions, as it did already by its own records.
Until every shard is back, `outcomeOf` says "applied" while some arguments are left. A shard files these records from its level 0.13 on.
