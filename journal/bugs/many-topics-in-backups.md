# Many topics stopped every backup

**Found by** a model-run test of the servers. `ManyTopicsStopBackups` shows it. With 500,000 topics the shards could not be paused at one moment.

**Cause.** The cut encoded the shard's summary twice, through boxed streams, and wrote it to the storage, which outlasted the hold of 1 s. The summary would then not have fitted into `Outlined` or `LoadHistory`. Five times a second the leader also copied the list of all topics.

**Fix.** The cut encodes it once, with plain loops. A large summary is fetched in pieces, with a checksum since replicas' summaries differ. A restore sends the tables in pages. What is asked often visits only tables and topics that have a setting. An answer with large parts leaves out those that would not fit.

**Tests.** `ManyTopicsTest`.

**Cost.** Two new messages. The summary is still encoded on the role's thread, so the cut would outlast its hold at a few million topics. The heap ends sooner.
