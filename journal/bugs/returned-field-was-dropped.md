# A confirmed 500 fame became 0 in a rolling deploy

**Found by** reading (J39), and shown by a model-run test of the suspects: `ReturnedFieldIsDropped`.

**Cause.** A build that brings back a field looks like a rollback, so it was admitted with no hold. The build before it still listed the name in `@Retired`, and dropped it at each write.

**Fix.** Refusing that build would refuse every rollback of a removal, since the two can be the same classes. So the field is treated as added (`ReturnedFields`). The entry marks it and holds it, and a member that drops it counts as lacking it.
A value may still have the field from before its removal, so the hold also refuses a change of that. Once the hold has ended, a build that lists the name takes it for unknown.

**Wrong guesses.**

- A member of 0.9 answers a census with "I do not lack it" for a field that it drops. It is now asked about a path that it cannot find, so it counts as lacking.
- Holding every field that a build lists in `@Retired` would have stopped, during the upgrade, one that came back on 0.9.1 and has been in use since. Only a start that follows a dropping build's start marks it.
- The first fix rested on the dropping member's hearing of the hold's end. One that was cut off for longer than its lease is not in the census, and it dropped the field when it came back. Such a member now drops nothing until it has read the entry under its new lease.
- The hold first bound every member, and took an object that was only carried along for a setting. So one restart during a removal made running instances refuse to show or trade an old sword (`RestartDuringRemovalFailsOldCalls`, from a model-run test). It now binds only members that start later, and lets them move, return and emit what a key already holds.

**What remains.** The restarted instance cannot `put` a copy of such an object, since that looks like a new value. If it does so while no dropping build runs, the hold ends, and the removal then needs `--retire`. A dropping build on 0.9.1 that starts after the hold has ended still drops the field.
A dropping member hears of `--allow`, or of a census during which it started, some milliseconds later. It can drop a field that is set in that time.

**Cost.** If an instance of the earlier build restarts while a removal is rolled out, its writes that set the field are refused. They were confirmed and then dropped before. A field that has come back must be retired before it is removed again.

**Test.** `DeployTableTest.aFieldThatComesBackIsDroppedByNoBuild` and `norDoesOneThatWasCutOffWhileTheFieldCameBack`.
