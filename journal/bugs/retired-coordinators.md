# Retired coordinators came back empty, and began a second coordinator

**Found by** a model-run test of the servers, with `RetiredCoordinatorsFoundSecondOne`: a member of the real coordinator read the older value of 40 of 40 keys.

**Cause.** Nobody vouched for the lease group, so any empty coordinators could begin one.

**Fix.** Servers trade a line with the coordinators' addresses and generation. Empty coordinators first try every shard's server. If one names coordinators that share no address
with them, and of no lower generation, they begin neither the lease group nor a partition. `rebuild-coordinator` overrules that.

I first meant such a server to exit. But one shard with an old file could then have stopped a real coordinator that had been wiped. Only the beginning of a group is refused.

**Cost.** Empty coordinators on wholly new addresses need `rebuild-coordinator`. A first start waits, for up to 10 s, for shards' hosts that neither answer nor refuse.

**What was left,** until [the next fix](unwitnessed-coordinators.md). The witnesses are the shards in the retired hosts' file. If none of them can be reached, or the store is PostgreSQL, the second coordinator still begins.
With the only shard paused, the same program showed the same stale reads. Waiting for one shard's answer would close that for the bundled store, but a new cluster's coordinators
could then not be ready before its shards. A whole cure needs the store to know which coordinator granted an epoch, which I did not attempt.

**Test.** `ReplaceCommandTest.retiredCoordinatorsThatComeBackEmptyBeginOnlyAfterARebuild`. Without the refusal the retired hosts held an election.
