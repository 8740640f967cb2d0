# A remembered vacant epoch fences a new owner

**Open.** Found by a model-run reading of the servers. A member's write found a key vacant, and timed out before it had claimed the epoch. The member was cut off, and the coordinator came back empty with its clock an hour
earlier than at its first start. The member then wrote 2, and the key's new owner went on reading 1.

**Cause.** Empty coordinators take their first epoch from the clock, so the new owner's was below the remembered one. An epoch that has been claimed does no harm, since the store makes the new owner outbid it.

**Ways, not tried.** A member could remember a vacant epoch only once it has claimed it. That would stop this program, but not a claim that is on its way for as long. Closing both needs epochs that never go back,
which only `rebuild-coordinator` gives.

**Test.** The program `VacantEpochFencesNewOwner`, which is expected to fail.
