# A call waited 0.4 s for a shard that had been removed

**Found by** two cases of `ReshapeTest`, when a new message between coordinators shifted their seed. One of them had been known to fail on other seeds.

**Cause.** There were two. A member that had just heard from a shard's leader asked for the map only after half a second, which it allows for an election. And it asked any coordinator, and stayed with a follower that
had not yet applied the last three maps.

**Fix.** A member asks once the leader has left one probe unanswered. It asks the coordinators' leader as well as any replica, since there may be no leader.

**Cost.** One more request to the coordinator with each question about a silent group. The questions still slow down to one a second.

**Test.** The same two cases, unchanged. They failed before, and now pass on seeds 1 to 8.
