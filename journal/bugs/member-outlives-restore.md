# A member that outlived a restore showed lost values

Found by a model-run test of the limits that 0.6.0's documents stated. In `MemberOutlivesPostgresRestore` one member was not stopped. It kept its lease and its keys, and new members read the lost and the restored value in turn.

**Cause.** A new lineage stopped old processes at the database, but an owner reads from its heap.

**Fix.** The lease group now reads the lineage in a mark. When asked to store a new one, it stops renewing every member, and stores the mark only once those leases are over. No process serves a lineage before its mark is stored. Ending the leases in the same entry as the mark would have been shorter, but a second gateway would then have served while they ran out. It uses no new message or log step, so gateways of earlier releases get it too, once the coordinator is upgraded.

**Cost.** The first start after a restore takes up to 3 s more if any member holds a lease. A member that connects directly loses its own first lease, and joins again.

**Test.** `RestoreTest.aMemberThatWasNotStoppedHasLostItsKeysBeforeAnyoneIsServed`, with a gateway and with a direct member starting first. Without the fix both failed, at the read of the lost value.
