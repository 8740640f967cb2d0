# A restore reported success after a shard had lost its pages

**Found by** a model-run reading of the code, and then shown on real servers.

**How it showed.** A shard was emptied and given `trust-disk` while `restore` waited for it. It accepted the remaining pages, and the restore ended as a success.

**Cause.** A shard does not count its pages, and the command did not look at its history.

**Fix.** The command notes each shard's history before the first page, and compares it before and after the request that opens the shards. A change before that request leaves them closed, and a second run loads everything. After it, the command asks for a new cluster. Counting pages at the shard would have changed a logged message.

**Left as it is.** If the repair falls within that last request, the shard counts the backup as loaded. A second run would then report success, which the first one's message warns of, unless it is killed first.

**Cost.** Three questions to each shard's replicas in a restore.

**Test.** `RepairAmidRestoreTest`.
