# A restore or a repair made a withdrawn token work again

**Found by** a model-run test of suspected losses: `RestoreRevivesWithdrawnToken` and `TrustDiskRevivesWithdrawnToken`. `PostgresRestoreRevivesWithdrawnToken` shows the same on PostgreSQL.

**Cause.** The tokens are an ordinary key, which goes back with the others. Nothing that is left knows of the withdrawal, so only the operator can tell.

**Fix.** After such a loss no token works until `tokens confirm`. All three repairs already make every key's version leap to the time in microseconds. A member reads the version of the tokens' key once for each state of it, and compares a version that has leapt with the last that was confirmed.

| Option | Verdict |
|---|---|
| Have the commands list the tokens | A warning. The secret works until somebody reads it |
| Have `restore`, `trust-disk` and `after_restore()` each write a mark | Three mechanisms, and an interrupted `trust-disk` opens its shard without one |
| Delete the tokens | Every client needs a new secret in the midst of an outage |
| Trust a leap that is found during the upgrade from 0.12.0 | A rebuilt coordinator looks like an upgrade for a minute, just when a restore is likeliest |
| **The version's leap** | Chosen |

**Tests.** Two cases in `TokensCommandTest`, and the programs, which no longer pass on a mere mention of tokens.

**Cost.** One read of the store in each member after a change of the tokens. A cluster that was restored or repaired under an earlier release needs one `tokens confirm` in its upgrade. Until the cluster has the level of 0.13, its tokens work and members log a warning.
