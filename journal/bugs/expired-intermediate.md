# A renewal with an expired intermediate replaced working files

**Found by** a model-run test under stress, with `ExpiredIntermediateLoaded`. No member could join afterwards.

**Cause.** Only the first certificate of the file was checked.

**Fix.** Every certificate up to the one that an authority has signed must be valid. Those after it are not looked at, as in a handshake. A missing intermediate had the same effect, so a renewed certificate
that the process's own authorities refuse does not replace one that they accept. A change of the authorities is always taken up.

**Cost.** None.

**Test.** `TlsTest.aRenewalThatNobodyWouldAcceptIsPassedOver`, which failed before the fix.
