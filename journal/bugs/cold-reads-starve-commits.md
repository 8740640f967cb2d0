# Cold reads behind a full link make commits fail

**Found by** runs of [gateways behind a slow link](../postgres/gateway-rate.md#cold-keys-behind-a-full-link). In `ColdReadsStarveCommits`, behind 20 Mbit/s, 250 to 380 of 1,000 small writes succeeded beside too many cold reads.

| Cause | Change | Writes that succeeded, with the rows above |
|---|---|---|
| Commits waited behind reads in the member's line | [They take turns](overrun-shard.md) | Not measured alone |
| A commit's answer waited on the link behind megabytes of values | `AnswerSize` shrinks the batches of reads while large ones are 200 ms slower than the quickest | 431 |
| | The same for claims | 370, with half as many reads again |
| The gateway refused commits because reads were late | Reads count only against reads | Over 900 in four runs, and under 300 in one |

**It is eased, and still open.** Reads and commits share the member's window. When a refusal halves that, a commit waits for up to 2.7 s until enough reads have ended. A window for commits alone was not built.

**Tests.** `AnswerSizeTest` and `GatewayRoleTest.lateReadsMakeItRefuseNothingElse`.

**Cost.** After a stall of the database, answers of over 32 KiB regain their full size only over some twenty batches.
