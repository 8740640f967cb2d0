# A start on empty folders strands keys

**Open.** Found by a model-run test of the fixes to the servers. All servers started empty beside a running member, and then returned to their folders. In two runs of four, 5 to 9 of 200 keys stayed unwritable.

**Cause.** By reading, the empty coordinator gave the member a higher id than the true one knows, so the true roster never counts it as expired.

**A way, not tried.** Let the note beside the cluster file hold back empty coordinators too.

**Test.** The program `WrongFoldersStrandKeys`, which is expected to fail.
