# `trust-disk` with an old cluster file dropped a live majority

**Found by** a model's reading of the command, and then shown on real processes. Two of a shard's three servers were replaced. The third was down for one write, and the two new ones were then frozen.
The old servers were started empty with the old file. `trust-disk --accept-loss` printed "Done", and the acknowledged write read as absent, though two running replicas had it.

**Cause.** The group becomes what the file lists, and a silent replica that the file lacked earned only a warning. In that run there was not even one: a restarted replica with no snapshot named its own
cluster file's servers in its status, and not its log's.

**Fix.**

- A replica names its log's list from the start.
- The command also asks the coordinators who a shard's replicas are, and the shards who the coordinators are, since every disk that answers may have missed the replacement.
- It refuses to drop any replica that one of them names, unless the operator names it too, with `--gone`. An address at which another group answers needs no naming.

| Other ways | Why not |
|---|---|
| Refuse every file that lacks a known replica | It ends the rescue of a group that has lost most of its hosts. From the survivor, that looks just like an old file. |
| Refuse only if the dropped ones are a majority | With silent listed ones they can be one, and the known list may itself be old. |
| Have `replace` note the dead server in the file | Earlier releases refuse unknown settings, and an address may be used again. |

**What is left.** Dead and cut off cannot be told apart, so a false `--gone` still splits a group. So does a file that agrees with everything that answers: the disks from before the replacement, and coordinators that were restarted with that file and have not heard the shard since.

**Cost.** The rescue needs one more option. On a coordinator the command waits up to 4 s for each group if shards are silent.

**Test.** `TrustDiskTest.anOldFileDropsNoReplicasThatAreOnlySilent`, once for each source of the list. Without the fix both went on to "Done".
