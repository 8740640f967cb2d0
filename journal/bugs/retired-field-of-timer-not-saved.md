# `--retire --save` lacked the timers that lose the field

**Found by** reading [the fix](past-reads-undid-retirement.md) that lets an old build run such a timer.

**Cause.** The command scanned only the table's values.

**Fix.** It saves the waiting timers in a second file, so that the first can still be imported. No entry describes an argument, so any set field of that name counts. It looks, holds the field, looks again, and only then gives the field up.
Rewriting the timers would need their classes. Leaving them to wait would break the rollback's promise that they run.

**Left.** A timer that is set after the second look is not saved. That needs a hold that has ended again, or [a member that does not know of it](../values/limits-of-deploys.md#a-timer-that-a-retirement-has-not-saved); the manual's repeated run finds it if it still waits.

**Test.** `SchemaCommandsTest.retiringSavesTheTimersThatWillLoseTheField`, which failed before. **Cost.** Two listings of all timers for each retirement.
