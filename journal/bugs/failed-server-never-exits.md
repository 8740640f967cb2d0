# A failed server never exited

**Found by** a model-run test of the servers. `FailedServerNeverExits` shows it. A disk filled during a compaction. The server said that it stops, kept its ports, and ignored SIGTERM.

**Cause.** `halt` runs the C library's exit handlers, and RocksDB's joins its threads. A compaction that ended then called its Java listener, and waited for ever to attach to a JVM that was exiting.

**Fix.** `OpenDatabases.prepareForExit` calls off all background work and waits for it, before a failed server halts and at the end of the shutdown hook. That hook is now set before anything starts. Taking the listener out would have left the exit waiting for a merge of hours, and lost the compaction's error. Java 17 has no `_exit`. So if the disk holds that work up for 10 s, the server has a shell send it SIGKILL.

**Tests.** `ExitTest`.

**Cost.** Such a server ends with status 137. Process 1 of a container ignores that signal, and is left to its liveness probe.
