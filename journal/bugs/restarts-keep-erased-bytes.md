# Restarts kept erased bytes in the log

**Found by** a model-run test of the servers. `RestartsKeepErasedBytes` shows it. A server that restarted every 100 minutes still had an erased key in its log after 25 hours.

**Cause.** A free log file is wiped two hours after its first use, and each start began those hours anew.

**Fix.** A file that is found at the start counts as old. Those with no header are wiped last, so that each start gets further.

**Tests.** `FileLogTest`.

**Cost.** A start writes 8 MiB of zeros before its first entry, and wipes the other free files in the background.
