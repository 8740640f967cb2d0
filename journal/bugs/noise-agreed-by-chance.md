# Noise that agreed by chance counted as state

**Found by** a model-run test of [the fix for stale swaps](stale-swap-beside-noise.md), with `RandomTransientFailsCommands`. Each of 200 monsters had a `transient` phase from 0 to 59, and 20 of 20 commands that only read them failed with "changed, but never set". No release had this.

**Cause.** Noise was found from two decodings, element by element. Some three phases were the same in both, and then had to be the same in a third.

**Fix.** If there is any noise and a difference remains, the noise is found again from 30 decodings.

Passing over a noisy field in all elements, as 0.9.1 did, would hide a stored time in one item because another lacks it and takes the clock's.

**Cost.** A swap that is stale only in an excused field, in a value with noise, takes 60 more decodings and 30 encodings. Not measured. A value whose only noise is one small random number can still fail a swap by chance, as in 0.9.1.

**Test.** `ExcusedStateTest.noiseOnWhichTwoDecodingsAgreeByChanceIsStillNoise`, which failed before.
