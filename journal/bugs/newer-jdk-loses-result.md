# A retry on a newer JDK got no result

**Found by** a model-run test of upgrades: `RetryOnNewerJdkLosesResult`.

**Cause.** JDK 19 prints some fractions with other digits, and both the JSON and the digest of the objects went by that text.

**Fix.** The first argument is decoded. The digest that stands for a large one takes a fraction's bits. See [the design and its cost](../calls/kept-arguments.md).

**Tests.** The program, which needs both JDKs.
