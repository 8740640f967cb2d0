# A replica from before a `replace` blocked an election

**Found by** a model-run test of the servers, with `ReturningReplicaBlocksElection`. In a group of five, one server was down during a `replace`. After a power failure no leader was elected, though every disk was whole.

**Cause.** The election after a whole restart must be unanimous, so only the newest log can win. That was the new server's, and JRaft refuses the pre-vote of a candidate that is not on the voter's list.

**Fix.** `RaftLink` shows JRaft every pre-vote under a listed name. JRaft's other checks remain: no leader is heard, the term is not old, and the candidate's log is no older.

**Why nothing can be lost.** A pre-vote stores nothing and elects nobody. It only lets the candidate ask for votes, and their rules are unchanged; JRaft never looked at the list for those.
Nor can a replaced server disturb the group. It stands only if its own log still lists it, and that log is older than any that has dropped it.

**Cost.** None.

**Test.** `ReplicaGroupTest.aReplicaThatMissedAReplacementVotesForTheNewServer`. Without the fix nobody led in 60 s.
