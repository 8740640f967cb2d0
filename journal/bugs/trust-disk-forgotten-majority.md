# `trust-disk` dropped a majority that nobody who answered remembered

**Found by** a model-run test of the servers, with the program `TrustDiskDropsForgottenMajority`, in 2 runs of 2.

**How it showed.** Replica A is down while B and C are replaced by D and E. A write is confirmed, and D and E are cut off. A, the emptied B and C, and every coordinator restart with the old cluster file.
`trust-disk --accept-loss` with that file did not mention D and E, and the confirmed write was gone. The same held for the lease group, if the shards restarted with the old file.

**Cause.** The command asks the coordinators which replicas a shard has, and the shards who the coordinators are. Both kept that in memory only, and after a restart answered from their own file.

**Fix.** Each leader of a shard or of the lease group reports its replicas when it is elected and when they change, with its term and a count. Servers trade these lines beside the commit marks, keep the newest,
and save them in `last-replicas`. The command asks every server of its file, and refuses to drop a replica of the newest list unless it is named with `--gone`. It asks once more just before the order,
since the coordinators may have been silent at first. Nothing else reads the lists, so a wrong one can only cause a refusal, or leave things as they were.

| Other ways, by reasoning | Why not |
|---|---|
| Save the address book, and start from it | It would overrule an edited cluster file, which is how coordinators hear of a shard that was replaced behind their back. |
| Save the address book for the command alone | Its last word counts, so a deposed leader that wakes could put the old list back. Rebuilt coordinators would know nothing. |
| Remember every replica that a group ever had | Each rescue would need every server that was ever replaced in `--gone`. |

**Cost.** One more small file, written only when a list changes, and one line for each group in the servers' trade. The command looks twice, and each look waits 4 s more if a listed server hangs.

**What is left.** A replacement is known only if a leader of 0.7.2 has led since, and some server that answers has heard of it and kept its folder. If none has, nothing that the command can reach shows it.

**Tests.** `ForgottenReplacementTest`, for a shard and for the coordinators: without the fix both went on to "Done". `LastReplicasTest` has the order of reports. The second look has no test of its own.
