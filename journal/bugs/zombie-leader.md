# A leader that could not start a thread stopped its shard for good

**Found by** a model-run test of the servers, with `ZombieLeader`. After 3 s without new threads the shard took no write, and its leader ran on and was live.

**Cause.** A replica that failed reported it on a thread of its pool, which could not be started either. It had already noted that it had failed, so it never tried again, and its heartbeats went on.
`Stage` and `SpareFiles` each set a flag for a task before they knew that it had a thread.

**Fix.** Each replica has a thread for that report from its start. `RaftPool` fails the replica when a task gets no thread, or dies, and both flags are set right. So the server exits, and the others elect a leader.
An exception in one of JRaft's own tasks, which used to vanish in its future, is logged, and an `Error` there fails the replica too.

**Cost.** One idle thread for each replica.

**Tests.** `RaftPoolTest`, of which `aTaskThatGetsNoThreadFailsTheReplica` failed without the report, and `ReplicaGroupTest.aReplicaThatCanStartNoThreadStillReportsItsFailure`.
That one timed out with the report back on the pool, and before `Stage`'s flag was mended it hung as it stopped the replica.

On a loaded machine `ZombieLeader` passed on 0.6.0 too, twice: the leader never needed a new thread. I added a pause of 13 s before the limit, in which the pool's idle threads end. That copy failed
twice on 0.6.0. With the fix it passed three times, and each time the server exited and the shard went on.
