# A quiet shard's cursor still raised false gaps

**Found by** a model-run test of the servers, in `UnusedShardRaisesFalseGap`, and by reading (J80). A consumer that had handled every item got `missed()` after a move: if its shard had never been used, if its cursor was older than a rebuilt coordinator,
or after 1,024 newer members. A test for this fix found a fourth case, a restore.

**Cause.** [The first fix](false-gap-from-quiet-shard.md) put into the cursor a fact about the keys: that they had never had an entry. Each case is one in which that mark could not be made or trusted.

**Fix.** The store keeps the fact. A range of keys gets a *beginning*, a serial below which it has had no entry, when its shard files its first entry, or shares its serials with another in a move or a backup.
A cursor that lies before the beginning goes on from there. The beginning moves with its range among the arrivals, under the member 0, which earlier releases carry and pass over. So no format changes.

A floor that every shard keeps for all ranges lost. A copy at a shard that does not hold the range could outlive a `trust-disk` at the one that does, and then hide entries.

**Cost.** A look-up for each filed entry. A backup of several shards with feeds needs servers of 0.10.0 or later. The mark stays, for moves that an earlier release applied, and can go when none of those can be upgraded.

**Tests.** `ShardFeedTest`'s three cases that start with `aQuietShardsCursor` failed without the fix.
