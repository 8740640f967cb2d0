# A new coordinator knew of no gateway

**Found by** a model-run test of 0.6.0, with no program: after a `replace`, once the new coordinator led, `start()` threw "None of the cluster's gateways runs".

**Cause.** A gateway announced itself to the coordinators of the file that it had started with.

**Fix.** It announces itself to those of its [address book](../replication/following-replace.md).

**Cost.** One question a second from each gateway to each coordinator.

**Test.** `GatewayScenarioTest.theCoordinatorsAreAllReplacedAndANewMemberStillFindsOne`, which failed with the book switched off. It runs the gateway's role in the simulation;
I did not repeat the case on real processes.
