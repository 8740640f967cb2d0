# A call with an id hung in its argument's digest, and a large bag passed as a retry

**Found by** a model-run test of deploys.

| Program | Cause | Fix | Test in `RetryCheckTest` |
|---|---|---|---|
| `TechTreeHangsCallWithId` (0.10.0 too) | `Digest` followed every path through parts that are shared | It remembers each large part's digest, by identity and depth, for all its users | `anArgumentWhosePartsShareTheirsIsCompared` |
| `TransientCatalogueHangsCallWithId` (never released) | The digest of all fields follows `transient` ones, which may lead to half the program | It stops after 100,000 steps and 16 for each byte. A call with other bytes is then unverified, and never a retry | `transientFieldsThatLeadTooFarProveNothing` |
| `LargeBagPassesAsRetry` (0.10.0 too) | That digest took only a collection's elements | It takes the fields that a subclass adds | `aFieldThatALargeListAddsLetsNoOtherRequestPass` |

**The option that lost.** One bound for every digest. Receipts and members of 0.10.0 hold the digests of stored fields, and their fingerprints depend on them. Past a bound, a true retry would have been called reused.
Remembering changes no digest.

**Cost.** A counter in each digest, and a map for parts of 256 steps or more. An argument whose stored fields lead to a catalogue still has each digest go through that once for each depth at which it is met.
