# A dead shard filled a healthy shard's heap

**Found by** a model-run test of the servers. `ParkedResultsEndHealthyShard` shows it. Shard 1 died with eight transactions unfinished. Commands with results of 450 KB then waited for their locks on shard 0, whose leaders ran out of heap in turn.

**Cause.** `Attempts.bytesIn` had its own count of a commit, which left out the archived receipts. So each of these counted as 300 B, and each resend was parked beside the last.

**Fix.** It uses `Commit.bytes()`, and adds the keys. The leader parks one copy for each caller, and drops a resend before it reaches the log.

**Tests.** `ParkedCommitsTest`.

**Cost.** A look-up in a set for each commit, only while something is parked. The shard's queues still share no budget.
