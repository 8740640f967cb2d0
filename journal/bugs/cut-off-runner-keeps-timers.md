# A runner that reached no owner kept its timers

**Found by** a model-run test, as `CutOffRunnerKeepsItsTimers`.

**How it showed.** 156 of 600 timers did not run while one member was cut off from the others. It reported no problem.

**Cause.** Only a late store or a slow clock made a runner unfit.

**Fix.** So does finding two or more living members silent, and more than it hears; or getting no answer from any member that has a timer's command. See [the design](../overload/reach.md).

**Test.** `UnfitMemberTest.aRunnerThatReachesNoOtherMemberIsReplacedForAsLongAsThatLasts`, which fails without the fix.

**Cost.** Such a member keeps pinging those, and asks the coordinator for the fleet once a second.
