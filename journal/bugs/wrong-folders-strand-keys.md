# A start on empty folders stranded keys

**Found by** a model-run test of the fixes to the servers, with `WrongFoldersStrandKeys`. All servers started empty beside a running member, and then returned to their folders. Up to 13 of 200 keys stayed unwritable.

**Cause.** The empty coordinator gave the member an id from the clock, above all that the true one had issued. Back on the true folders a partition granted keys to that id, and a roster counts only lower ids as expired.

**Fix.** With the note, [the empty coordinator does not begin](right-folders-in-turn.md). Servers may have no note, so the true one also mends it. Once a renewal has shown an id that it has yet to issue, its next
admission jumps past that id and past the clock's, and the keys are free. The member itself asks for that admission.

**Cost.** Such a leader admits nobody in its first 3 s, since the other coordinator's leases may still hold.

**What is left.** With no note, keys stay stuck if every such member dies between its grant and its next renewal. `rebuild-coordinator` frees them.

**Test.** `LeaseRoleTest.idsPassThatOfAMemberWhichACoordinatorOnOtherFoldersAdmitted`.
