# A lost entry stopped the keys of a healthy shard

**Found by** a model-run test of recovery: `LostEntryStopsHealthyKeys`. After `trust-disk` had emptied the entry's shard, the unchanged build took a past canary's unset field for unknown, and refused every update.

**Cause.** The entry was one key on one shard, values on all shards rest on it, and a missing one was taken for a new table's. So a build that misreads the values would have been admitted too.

**Fix.** Members keep two copies, a third and two thirds of the way round the keys' positions (`EntryCopies`). One that finds no entry brings it back from them. `leasehold delete` of an entry removes them first.
Taking every unknown 0 for unset would pass the program, but would lose a 0 whose default is another, and do nothing for the entry's other facts.

**Cost.** Two more keys for each JSON table if there are several shards, and two more reads by each member at each change of the entry. The very first opening of a table needs the copies' shards too.
An entry has no copies until a member of 0.10.0 has read it in a cluster of several shards. A loss that takes all three still loses it.

**Test.** `DeployTableTest.anEntryThatWasLostWithItsShardComesBackFromACopy`, and `DeleteEntryTest`.
