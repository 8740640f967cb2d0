# A cached hash was taken for a time that is not stored

**Found by** a model-run test of [the fix for such times](unstored-time.md), with `CachedHashIsTakenForTime`. One in ten ids with a private hash could not be written, nor any buff whose constructor works out its end. No release has it.

**Cause.** The check asked whether changing a field changes the bytes. For a field that is worked out from stored ones it does not, as for one from the clock.

**Fix.** Such a field is refused only if an object that is decoded from `{}` has the same in it. The clock may tick between the two decodings, so a value that passes this way is read back once more.

Judging only what is near the present would still refuse the buff. Dropping the check of fields with no getter would bring back all of the silent fault.

**Left.** A class that cannot be decoded from `{}` is not judged, as in 0.7.0 (`UnstoredDateReadsAsToday`). A constant that looks like a time is still refused, and so is a field that is worked out from a stored one while that equals a new object's date.

**Cost.** Further decodings at each write of a class whose derived field starts at a time. Not measured.

**Test.** `UnstoredTimesTest.whatIsWorkedOutFromStoredFieldsPasses`, which failed before. No test makes the clock tick.
