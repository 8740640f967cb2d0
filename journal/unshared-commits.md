# Commits that unrelated keys share

**Not released.** [The patch](unshared-commits.patch) mends `DeadShardLocksUnrelatedKeys`, which a model-run test found, but its checks are unfinished.

`Committer` puts any busy key's transaction into the member's one crowd batch. That commit spans shards, so a dead one locks a market that has none of its keys.

| Option | Outcome |
|---|---|
| No crowd batch | `MarketTest` fails at Zipf 1.1, with 5,728 commits against its limit of 4,800 |
| A crowd for each set of shards | Not built. A later transaction on any of its keys would add a shard for all of them |
| **Only a transaction that needs every shard joins the crowd** | The patch. `MarketTest` passes. Nothing changes on one shard or PostgreSQL; with three or more, transfers have no crowd |

**Tested.** The program showed at its first kill without the patch, and in none of 12 kills, in three runs, with it. `MarketTest`, `SmallMarketTest`, `SharedCommitTest`, `TwoBanksTest`, `DeadShardTest` and `KnownOverloadsTest` pass.

**Still to do.**

- The patch's `SpreadingOutageTest` does not yet leave a key locked, for a reason that was not found. So two of its cases fail, and the one on markets passes without the fix.
  The other three show open limits: a write behind its thread's transfer to a shard that has just died, a transfer that is failed early, and reads after the coordinator returns without the store.
- Formatting, the other tests and random seeds were not run. Nor was the cost measured:

      ./leasehold lab sweep market --members 16 --keys 100000 --rate 1000 --warm-up 8 --seconds 6 --rates 1000,5000,20000,40000

- By the code, transactions with a key in common still share a commit. A dead shard can thus lock a player who only traded with the same bank.
