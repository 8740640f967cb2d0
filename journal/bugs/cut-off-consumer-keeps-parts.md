# A consumer without the store kept its parts

**Found by** a model-run test, as `CutOffConsumerKeepsItsParts`.

**How it showed.** Half of a feed reached nobody while the cut lasted, and aged out. No member reported a problem.

**Cause.** Only the end of a lease took parts from a worker. Subscriptions that stood by also looked only every 5 to 10 s.

**Fix.** A worker offers the parts whose shards it has lost, and one that reaches them asks. All look at least once a second. See [the design](../overload/reach.md).

**Test.** `UnfitMemberTest.aFeedsPartsLeaveAMemberWithNoStoreAndComeBackWithIt`, which fails without the fix.

**Cost.** An idle consumer in several processes writes its key once or twice a second. A subscription that stands by makes ten times the calls that it did: about three a second.
