# Many topics ended a move's source, or stalled its target

**Found by** a model-run test of the servers. `AddShardEndsSourceServer` and `AddShardStallsOnManyTopics` show it. With 420,000 topics the source exited at each try. With 100,000, writes stopped for 20 to 30 s.

**Cause.** `Adopt` carried the periods of every topic, and passed 64 MiB. The target then deleted two ranges for each topic, and froze its write buffer for each. Topics whose periods expire together took that path with no move.

**Fix.** The source sends them in pages before its seal, and again if they change. The target keeps the pages aside, and merges them as it adopts. Merging each page at once, through `Define`, would have needed no new message. But a target would have aged periods that were still open at the source, and an abandoned move would have left the source's dropped serials behind, which readers take for gaps. `Define` leaves out the indexes that have been dropped. An adoption now deletes only where records can be left. All ranges of a step share a freeze, and a range of a few records is deleted record by record. With 100,000 topics, keys were held for 0.36 s on a busy machine.

**Tests.** `ManyTopicsTest`, `FamiliesTest`.

**Cost.** Three new messages. Beyond about 50,000 topics, a move to a shard with a replica of 0.12.0 waits for its upgrade. The adoption still takes time for each topic.
