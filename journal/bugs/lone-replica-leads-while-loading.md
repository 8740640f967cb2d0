# A lone replica led while it was still loading

**Found by** a `NullPointerException` in the log of a test that passed, while the servers' tests ran on crowded cores. 0.11.1 has the same code.

**Cause.** JRaft elects a replica during its start if its log says that it is alone. `CatchUp` withheld that vote, but only if the cluster file said so too. With a file that listed more servers, the replica could lead before `Pipeline` had taken over JRaft's queues.
Its first proposal then found no pipeline, and the replica stopped. Nothing was lost.

| Option | |
|---|---|
| Keep early proposals until the pipeline is there | Built first. In one run of 154 the replica then did not lead within a minute, probably since an event was published to a queue as that was being replaced |
| **Withhold every replica's vote until it has loaded** | None can lead early. Other groups notice nothing, since a replica answers all of Raft's requests with "starting" until then |

**Test.** `ReplicaGroupTest.aLoneReplicaLeadsOnlyOnceItsStartHasEnded` holds the start for 200 ms. It fails without the fix, and passed about 290 runs on crowded cores with it.
