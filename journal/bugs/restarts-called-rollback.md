# Plain restarts are called a rollback

**Found by** a model-run test of the coordinators, as `RestartsAreCalledRollback`. **Open,** and no fix was tried.

**How it showed.** Coordinators were only killed and restarted. One that was behind logged that no replica had a committed entry, and named `rebuild-coordinator`, while a running peer had the entry. Starting the third ended it. Nothing was lost, and `status` reported no loss.

**Cause,** from reading. `RestartRule.loss` goes by the logs of candidates. A peer that has not finished its own poll stands for no election, and its report's last index is not counted. Shards share that code, and were not tried.
