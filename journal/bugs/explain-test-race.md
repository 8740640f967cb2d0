# A test of `explain` failed now and then

**Found by** a full run of the tests on a busy machine: `InspectCommandsTest.explainSaysWhyAKeyStayedAndThenWhyItMoved` was told that no other member had called for the key.

**Cause.** The test was wrong. A member's first read of a key goes to the store, and on to the owner only if the key was written in the last 50 ms. The test counted on that. With a pause of 200 ms after the write it failed.

**Fix.** It reads until the owner has heard of a read, and then asserts what it did before. It passes with that pause and without.
