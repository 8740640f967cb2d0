# A halted server printed `ready`

**Found by** a model's reading, and shown by the test below. `/ready` was right.

**Cause.** The line followed the catch-up alone. A [halted](../replication/witnesses.md) group still elects a leader and catches up, so a script that restarts servers went on to the next.

**Fix.** The line and `/ready` have one condition: the replica serves, and knows its leader. The winner of an election knows that only once it has applied its log, and with it any halt.

**Cost.** None.

**Test.** `WitnessedLossTest.aWitnessThatComesLateHaltsTheShardUntilTheLossIsAccepted`, which now checks that no restarted server is ready before `trust-disk`. That failed without the fix.
