# A first leader's slow clock makes a shard keep receipts

**Found by** a model-run reading of the servers. It is open. `KnownShardIssuesTest` shows it: the first leader is a year behind, and a receipt is still there after five retentions under a right clock.

**Cause.** A shard's time [starts from its first leader's clock](../replication/shard-identity.md#the-first-leaders-clock), and gains at most twice the real rate. So a lag of a year takes a year to make up, and receipts fill the disk meanwhile. No answer is wrong.

**Not fixed.** The small fix lets a young shard's time jump forward. By reading, any leader whose clock is ahead for a moment could then move it for good, where today only the first can,
and the shard would drop receipts early. That would trade disk space for retries that cannot be answered, so it was not built.

## A leap, built and taken back

[The patch](../attempts/shard-time-leap.patch) let the shard's time leap to its oldest receipt's, once that and the leader's clock had been ahead for a whole retention. We thought that one member with the right time would hold the leap back.

A model-run test showed that it does not. One machine had the leader and a member that made one write, and its clock was a year ahead for two retentions. The doubled pace first expired every true receipt, so the one from the future became the oldest.
The shard then refused all writes for a year, where 0.8.0 recovered in 30 s. The leap was a guess from evidence, and traded spare disk for an outage. A fact would be the median of the replicas' clocks, as the coordinator has it.

## With the median

It now takes most of the clocks, and that case has no cure. Clocks that start a year behind and are corrected look, to the shard, like clocks that start right and go a year ahead: the two runs differ only by a constant.
In the first the shard should drop receipts by the new time. In the second that puts its horizon past requests which are dated a year ahead, so that it [cannot come back](stopped-shard-stays-stopped.md). We keep the receipts.
