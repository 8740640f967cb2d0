# One erasure filled every replica's disk

**Found by** a model-run test of the servers. `OneErasureFillsEveryDisk` shows it. After one `erase`, all three replicas rewrote every period and stopped with a full disk.

**Cause.** `FullMerges` rewrote all overdue periods in a row, while the last snapshot kept links to their old files for up to 30 minutes.

**Fix.** `ReplacedFiles` counts the replaced files that still have another link. A merge waits if it would take those past 12% of the database, and the role asks for an early snapshot. A first version left that snapshot to the usual gap of 15 s, which made a pass needlessly slow.

**Tests.** `FamiliesTest`.

**Cost.** A snapshot of hard links after each batch of merges. Merges wait while a follower copies the old snapshot. 
