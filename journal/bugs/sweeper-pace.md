# Expired keys outgrew the sweeper

**Found by** a model's reading of [the design](../features/expiry.md) (J62). In `ExpiredKeysOutgrowSweeper`, two members put 10,000 short-lived keys a second, and the table grew steadily.

**Cause.** The sweeper removed 128 keys at a time, and rested for as long as each page had taken. So a round trip set its pace, however idle the cluster was.

**Fix.** While its pages have many due keys and their removals report no long queue, it doubles them up to 1,024, and rests only for as long as they queued. Behind a queue it goes back to the old pace.

**Test.** `SweeperPaceTest`. On a busy machine the program's table held 70,000, 87,000, 57,000 and 52,000 keys, in one run.

**What is left.** One member still sweeps a table, so many writers can outrun it, and so can a few on a full machine. The program therefore stays among the open ones.

**Cost.** A mass expiry takes more of its sweeper's CPU and of the store's. Its effect on other calls was not measured again.

A later reading found that a page which failed kept its size, up to 1,024 removals, however often it failed. A failure now sets it back to 128. No run has shown harm from that, and it has no test of its own.
