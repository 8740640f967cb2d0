# `trust-disk` on the lease group went on while members ran

**Found by** reading, in a model-run review of [the command](../replication/trust-disk.md).

**Cause.** Only a leader lists members, and the group has none when it needs the order. It could thus forget leases that still held.

**Fix.** A member that finds no leader tells every coordinator [its marks](../replication/witnesses.md). Each remembers the last such member for a lease's time, and the command refuses while one does.

**Cost.** After members are killed, the command waits up to 3 s. Members of earlier releases are not heard, and nor is one that is cut off, whose lease has ended by then.

**Test.** `WitnessedLossTest.theLeaseGroupTakesNoOrderWhileItHearsAMember`.
