# A replica answered for the synchronous standby

Found by a model-run test of PostgreSQL. In `ReplicaVouchesForStandby` the URL listed an asynchronous replica and not the synchronous standby, which had `fsync = off` and lost an acknowledged deposit.

**Cause.** The check counted answers. It did not ask whose they were.

**Fix.** Each answer is matched to a connection that the primary lists. Any user sees the slot at both ends, and one with `pg_read_all_stats` sees the name too. A synchronous standby counts as asked only if as many
distinct standbys answered as there are connections that look like it. Under `every_standby`, each connected candidate must be asked, and not just as many as a commit waits for.

**Cost.** A plain user whose standby has no slot, beside another physical replica with none, must list both, be granted that role, or declare `standby_fsync`. Only a start is refused.

**Test.** `StandbysTest.aStandbyThatMayBeAnotherReplicaVouchesForNobody`, which failed without the fix, and `StandbyRulesTest.onlyTheSynchronousStandbyAnswersForItsFsync`.

**What is left.** `CascadedReplicaVouchesForStandby`: the primary does not list a replica that follows the standby, so with no slot and no visible name of its own that replica passes for the standby.

**A second attempt, built and not kept.** A synchronous standby has every commit by the time that it returns. So a start kept a connection to each listed standby, made 32 calls, and after each compared
`pg_last_wal_receive_lsn()` with the primary's position before the call. It was refused if too few standbys had one.

| The replica's folder was | Calls that it lacked, in two runs | The program |
|---|---|---|
| On a disk | 14 and 10 of 32 | Was refused |
| In memory, standing for a quick disk | 0 and 0 | Was admitted, and lost the deposit |

So it finds only a slow replica. It would add 32 commits to every start, and a process that is restarted until it passes would get in by chance.

| Considered, not built | Why not |
|---|---|
| Compare the addresses at both ends | Only a privileged user sees them, and a NAT or a second network makes them differ |
| Refuse unless a slot or a name proves the match | It is sound. But it refuses the plainest set-up, one standby and a plain user, whose operator would declare `standby_fsync` and so lose the check altogether |
