# After `trust-disk`, new members counted as expired

**Found by** a model-run reading of the servers. On separate processes, the lease group's folder was put back from before three members had come and gone, and was given `trust-disk`. The next member joined,
but its write timed out for all of 20 s.

**Cause.** The lease group issued the lost ids again. The partitions' roster was ahead of its own, and had those ids as expired.

**Fix.** No id is below that of the moment at which the group's history began, and `trust-disk` begins a new one. The roster's version follows the ids, so the next roster outranks the lost ones.
Going by the version that a partition asks with would have missed a member that joined in the lost entries and never left.

**Cost.** None. It relies on the clock of the machine that runs `trust-disk` not being behind the coordinators' at their first start.

**Test.** `LeaseRoleTest.afterTrustDiskIdsPassThoseThatTheLogHasLost`.
