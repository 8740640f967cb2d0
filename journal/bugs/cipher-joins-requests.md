# Through a cipher, two different requests counted as one

**Found by** a model-run test of the fixes to outcomes, with `CipherJoinsTwoRequests`. A withdrawal under a deposit's id got the deposit's result, and a `put` of another cart returned without writing. No release had this.

**Cause.** An argument whose bytes vary is known by a digest of its fields. That digest knew a class by its simple name, and left out the fields of a class that is a collection.

**Fix.** It takes the full name wherever another class could stand. A collection with fields of its own has no such digest, so its retry is told that the id was reused, as in 0.6.0.

**Test.** `ArgumentsTest.throughACipherNeitherANamesakeNorACollectionsOwnFieldIsOverlooked`, which failed before the fix.
