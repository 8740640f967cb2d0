# A stop amid a replace was reported as lost data

**Found by** a model-run test of the servers, on 0.11.0.

**How it showed.** One of six servers died, `replace` edited the file, and the other five restarted on whole disks. The shard waited for the dead one. `status` said that the disks were older than what had been committed, and the new server's log advised a backup or `trust-disk`. Nothing named the dead server.

**Cause.** `status` counted the file's replicas, while an election goes by those in the logs. The new server took "no candidate has shown me such a log" for "no replica has it".

**Fix.** `status` and the old servers' logs name a replica that the folders list and the file does not. They cannot tell an unfinished `replace` from folders that are older than a finished one, so `status` gives both readings. A replica with no log leaves the report of a rollback to those that have one. No decision has changed.

**Left as it is.** If the logs are between the two lists, `status` only mentions an unfinished `replace`, and the logs name the server. The dead address exits if it is started with the edited file before the others answer, and must then be started again.

**Test.** `ReplaceStopIsCalledRollback`, and `OutgoingServerTest.aStuckReplaceIsFinishedWithTheEditedFileAlone`.
