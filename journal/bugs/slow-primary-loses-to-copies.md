# A slow primary kept losing to two deposed ones

**Found by** [a model-run test](../releases/identity-test-0.9.1.md), as `SlowPrimaryLosesToCopies`. Writes went on 10 to 14 s after the primary's restart.

**Cause.** After a primary had lost a race, only the next search waited for each host. That one ended at the second deposed primary.

**Fix.** Searches wait for each host until every primary that lost has been dialled again.

**Cost.** Those searches wait out a silent host that comes before it.

**Tests.** The program. `PrimaryTest.aSlowPrimaryIsFoundBesideTwoQuickDeposedOnes` failed without the fix.
