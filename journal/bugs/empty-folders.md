# Servers that were all empty began a new cluster

**Found by** a model-run test of the limits that the documents stated, with `EmptyFoldersStartNewCluster`: every server was restarted with no volume mounted, and an acknowledged key read as absent.

**Cause.** All that said "this shard has run" lay in the data folders.

**Fix.** A server also notes the started shards in `NAME.started`, beside its cluster file, and reads that at each start. The file is the one thing that it has when no volume is mounted.
Lines carry the cluster's id, so a new `init` under the same name is not held back. One server with the note is enough, since servers trade what they know. A running member [is a witness too](../replication/witnesses.md).

| Option | Verdict |
|---|---|
| A line in the cluster file | Earlier releases refuse a setting that they do not know, and tools that manage the file would put it back |
| A command or flag for the first start | It closes every case, but breaks every first start by the released manual, and ends up in the start script |
| The time of `init` in the cluster's id, and no first start a day after it | A guess. It misses the first day, and stops a file that was written well before its hosts |
| A note in the user's home folder | A container has none that lasts, and nobody would look there |
| **A note beside the cluster file** | Chosen. No step for the operator where that folder can be written. Elsewhere the server logs the lines, and the operator adds them |

**Cost.** Whoever empties a trial cluster's folders to start afresh must run `init` again, or delete the note. An upgraded cluster gets its note at each server's first start.

**What is left.** If no process lives and no note has been kept, the servers' whole input is that of a first start: the same file, and empty folders. No rule can refuse the one and allow the other, so only
a further step at every first start could. `NewMachinesStartNewCluster` shows it.

**Test.** `LostGroupTest.theNoteBesideTheClusterFileRemembersWhenEveryFolderIsEmpty`. With the note unread, the shard began again.
