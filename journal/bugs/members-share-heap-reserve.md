# A member that had filled the heap could not let go of it, if its JVM had another member

**Found by** CI: `FullHeapTest` timed out once on G1. Its `main`, run 100 times side by side, hung 3 times.

**How it showed.** The failed engine's thread stood in `OwnedKeys.clear`, in full collections, for want of one iterator. The heap stayed full for good.

**Cause.** The reserve that pays for letting go was one static array. The test has two members. The innocent one met the full heap first, failed, and gave the reserve up. The engine that was filling the heap
then took that memory too, and had nothing to give up when its own turn threw.

**Fix.** Each member has a `HeapReserve` of its own. A neighbour that rebuilds its engine may take the freed memory for a moment, but its own next allocation fails, and it gives that up again.
The simulation's members have none, since they are built by the thousand.

**Cost.** A thousandth of the heap, from 2 to 32 MiB, for each further member of a JVM. A model-run test of this fix found that closed members kept theirs, so that an `EmbeddedCluster` in 512 MB ran out after 62 members in place of 96.
A member now gives it up as it ends; `aMemberThatHasEndedKeepsNoReserve`.

**Test.** `FullHeapTest.alsoWhileAnotherMemberOfItsProcessIsFailing`, which timed out without the fix. `OwnJvm` now prints what the JVM wrote when a test times out; CI's report had said nothing.

**Wrong guesses.** That the queued completion of the write kept the engine alive. And a first test whose neighbour failed over and over passed without the fix, presumably because it held the reserve while the heap filled.
