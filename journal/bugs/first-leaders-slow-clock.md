# A first leader's slow clock makes a shard keep receipts

**Found by** a model-run reading of the servers. It is open. `KnownShardIssuesTest` shows it: the first leader is a year behind, and a receipt is still there after five retentions under a right clock.

**Cause.** A shard's time [starts from its first leader's clock](../shard-identity.md#the-first-leaders-clock), and gains at most twice the real rate. So a lag of a year takes a year to make up, and receipts fill the disk meanwhile. No answer is wrong.

**Not fixed.** The small fix lets a young shard's time jump forward. By reading, any leader whose clock is ahead for a moment could then move it for good, where today only the first can,
and the shard would drop receipts early. That would trade disk space for retries that cannot be answered, so it was not built.
