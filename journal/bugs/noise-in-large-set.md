# A large set with times of loading hung a command

**Found by** a model-run test of [the fix for stale swaps](stale-swap-beside-noise.md), with `LargeSetWithLoadTimesHangsCommand`. A command that only counted a `HashSet` of 15,000 items, each with a `transient` time of loading, timed out. It took 0.2 s on 0.9.1. No release had this.

**Cause.** Two decodings have such a set in different orders, and `Noise` sought each element's partner among all the others.

**Fix.** Elements are first sorted into buckets by a digest that leaves the noise out.

**Test.** That program. No JUnit test asserts on speed.
