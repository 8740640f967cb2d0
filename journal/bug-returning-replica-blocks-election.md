# A replica from before a `replace` blocks an election

**Open.** Found by a model-run test of the servers. In a group of five, one server was down during a `replace`. After a power failure no leader was elected, though every disk was whole.

**Cause.** The election after a whole restart must be unanimous, and JRaft refuses the pre-vote of a candidate that is not on the voter's old list.

**A way, not tried.** Grant such a pre-vote if the candidate's log is newer, as is done for a voter with no list.

**Test.** The program `ReturningReplicaBlocksElection`, which is expected to fail.
