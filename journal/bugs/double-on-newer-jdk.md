# `2e23` from JDK 17 was unreadable on JDK 25

**Found by** a model-run test of the clients, with `NewerJdkCannotReadDouble`.

**Cause.** JDK 17 prints that double as `1.9999999999999998E23`, and later ones as `2.0E23`. `Scalars` allowed for such pairs, but guessed from the second text
whether the field was a float. `2.0E23` is also how a float prints, and as a float the two differ.

**Fix.** The guess is gone: both readings are tried. A map's keys, which had no allowance at all, get the same.

The rule also demands that the stored text is within one unit of its last digit of the exact number. I printed 1.3 million floats and doubles on JDK 17 and 25: random
bits, round decimals and powers of two. 69,259 texts differed. All had an exponent, and the largest error was 0.998 of that unit.

**Cost.** None.

**Test.** `ScalarsTest`, of which two cases failed on 0.6.0's code, and `EveryProcessReadsTest.aDoubleReadsAsEveryJdkPrintsIt` for keys.
