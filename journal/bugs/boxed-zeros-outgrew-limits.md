# Boxed zeros cost a transaction its result, and history its argument

**Found by** a model-run test of 0.11.0's core, with `BoxedZerosCostResultAndArgument`. No release had this.

**Cause.** Each `Integer` of 0 has [a fact](set-zero-taken-for-unset.md) of about 35 bytes. Shortening a legend kept those, and a result's legend counted against the 16 MiB, once for each key.

**Fix.** A shortened legend has one fact in their place, by which a build that lacks a field takes it for set. A result's legend counts as an event's does, and is shortened if its copies pass 4 MiB.

**Test.** `LegendTest.aShortenedLegendHasNoFactForEachZeroAndStillKeepsIt`, which failed before; for the result, the program.

**Cost.** A caller that lacks an unset field of such a result gets `AlreadyAppliedException`. One on 0.10.0 takes its boxed zeros for unset, as it does those of its own release.
