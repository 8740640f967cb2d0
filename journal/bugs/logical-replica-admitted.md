# A process was admitted to a logical replica

Found by a model-run test of PostgreSQL. In `LogicalReplicaAdmitted` a member was given the URL of the analysts' replica. It started, its writes never reached the real database, and the real one was then halted for lacking them.

**Cause.** A newcomer on another server waited for the mark's renewal, and took "this database has the new mark too" as proof that it was the cluster's. A replica has every mark. A process that reconnected was not checked at all.

**Fix.** A database is refused while an enabled subscription writes to the schema. For replicas that are fed in any other way, a second renewal on another server is a refusal whatever this one has. Every call names the server that its process was admitted to, and any other server is admitted anew. Calls made during an admission do not count as answered, so they cannot get the real database halted. See [one-database.md](../postgres/one-database.md).

**Cost.** One more function call in each batch. A restart or promotion is followed 2.5 s after the last mark at the earliest, and only while the coordinator answers.

**Test.** `OneServerTest`: a real subscriber, a copy that follows by other means, and a process that reconnects to one. Without the fix the first two started, and the third had its commit acknowledged on the copy.
