# A restarted PostgreSQL was taken for a copy

Found by a model-run test of the fixes to PostgreSQL. In `RestartAfterOutageIsCalledACopy` the coordinator was away, the members were killed, and PostgreSQL restarted. Starts were refused until `after_restore()`
if the members had used two addresses, or if the server had moved. It came with [the notes of processes that are cut off](copy-while-cut-off.md).

**Cause.** A note named only the address of its connection, and every note had to name that of the start.

**Fix.** A process that is cut off takes no restarted server. So the question is only whether the noted server has stopped, and either of two signs now answers it.

- Any one note has this connection's address. A loopback address is on every host, so there all notes must still have it.
- A note has the time of this server's last `ANALYZE` of `last_server`, which PostgreSQL keeps only through an orderly shutdown. The first sign that I took for this [let a copy pass](cloned-standby-served.md).

**Cost.** One more row for each note.

**What is left.** A crash followed by a new address, which `CrashAndMoveIsCalledACopy` shows. That folder has the same bytes as a snapshot of the disk of a server that still runs, so nothing in it can tell them apart.
A file's inode needs a superuser, and a snapshot of a block device has the same. Silence at the old address proves nothing either. The start is refused, since the other choice loses writes.

**Test.** `OneServerTest.aRestartInOrderIsNoCopyAtAnotherAddressEither` and `afterACrashOneOfTwoAddressesProvesTheServerUnlessEveryHostHasIt` failed without the fix. `aBackupFromWhileAProcessWasCutOffIsACopyAtAnotherAddress` guards the other side.
