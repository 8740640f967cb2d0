# A standby without fsync was accepted

Found by a model-run test of the limits that 0.6.0's documents stated. In `StandbyWithoutFsyncIsAccepted` the standby lost an acknowledged deposit in a power cut, and was promoted.

**Cause.** A primary does not know its standby's settings, and nobody asked the standby.

**Fix.** A process asks the other hosts of its URL, when it is admitted and every 5 s. A standby with `fsync = off` stops it. So does, at the start, finding fewer standbys than a commit waits for. A running process is not stopped for that, since the standby that replaces a promoted one may be in nobody's URL. `standby_fsync` declares it safe. My first version asked with a `SELECT`, which a standby refuses if the user's transactions are serializable; `MaintenanceTest` caught that, and it now uses `SHOW`. The check counts standbys: it cannot tell which of them is the synchronous one.

**Cost.** With a synchronous standby, a URL that names only the primary, and any `DataSource`, must declare the name. Each process makes one short connection to each standby every 5 s.

**Test.** `StandbysTest`, for new and running processes. Without the fix they started.
