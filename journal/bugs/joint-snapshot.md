# A snapshot from the middle of a `replace` hid the new replicas

**Found by** a model-run test of the servers, by reading. It was not shown on running servers.

**Cause.** JRaft tells the state machine of a new list of replicas once, at the entry that holds both lists. A snapshot taken between that entry and the next includes it, and JRaft tells
nothing when it loads such a snapshot. A replica that started from one kept its cluster file's list, and gave that to callers.

**Fix.** `Applier` takes the list from every snapshot that it loads.

**Cost.** None.

**Test.** `ReplicaGroupTest.aSnapshotFromTheMiddleOfAReplacementNamesTheNewReplicas` failed without the fix.
