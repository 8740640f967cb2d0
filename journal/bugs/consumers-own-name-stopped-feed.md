# A consumer that called the seller `id` could read no event

**Found by** a model-run test of 0.11.0's clients, with `ConsumersOwnNameStopsFeed`. No release had this.

**Cause.** [The rule against a stored name that has passed to another field](payload-name-passed-on.md) was also applied to a consumer's own class, whose names in the code are its own affair.

**Fix.** It holds only for a build of the writer's class.

**Test.** `LegendTest.aConsumerMayCallAFieldAsTheWriterCallsAnother`, which failed before. **Cost.** An event's class that is renamed in the same deploy passes, as it does for the other rules.
