# A dead shard locked a market that had none of its keys

**Found by** a model-run test of the core, as `DeadShardLocksUnrelatedKeys`.

**How it showed.** Two busy markets had one owner and no key in common. Once a shard of the second was killed, the first could be neither read nor written until it was back.

**Cause.** Any busy key's transaction could join the member's crowd batch. That commit spanned both shards, and its locks waited for the dead one, which was to decide it.

**Fix.** Only a transaction that needs every shard by itself joins the crowd. See [the design](../store/unshared-commits.md).

**Test.** `SpreadingOutageTest.aMarketOnTheHealthyShardSharesNoCommitWithAnother`, in which 199 transfers fail without the fix. The program passed in three runs of three, with 12 kills.

**Cost.** A market makes more commits on two shards, and more still on three or more.
