# A first leader's slow clock made a shard keep receipts

**Found by** a model-run reading of the servers. The first leader is a year behind, and a receipt was still there after five retentions under a right clock.

**Cause.** A shard's time [starts from its first leader's clock](../shard-identity.md#the-first-leaders-clock), and gained at most twice the real rate. So a lag of a year took a year to make up, and receipts filled the disk meanwhile. No answer was wrong.

That time never goes back, and a wrong leap makes every write end as unknown until the real time has caught up. No clock is a fact, so a leap needs strong evidence.

| Option | Verdict |
|---|---|
| A young shard's time may leap to its leader's | Any leader that is ahead for a moment could move it. It does not help if the slow clock lasted a retention |
| Leap to the newest receipt's time, if the leader agrees | A member on the leader's machine shares its wrong clock |
| **Leap to the oldest receipt's time, once it and the leader's clock have been ahead for a retention** | Chosen, as `TimeLag`. One member with the right time holds the leap back, the wait is counted on the monotonic clock, and the leap itself drops no receipt |

The log's steps are unchanged. Receipts are now gone within three retentions in the test, and the lag after a long stop of the whole shard is made up in the same way.

**Limits.** Each new leader begins the wait again. If the leader and every member that writes under a request id are ahead for a whole retention, the shard now follows them.

`ShardTimeTest` has both sides. Its two cases of a slow clock fail without the fix.
