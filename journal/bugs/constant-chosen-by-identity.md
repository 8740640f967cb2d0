# Decoding filled a constant that a factory chose by an argument's identity

**Found by** reading. `of(land)` returns `NONE` if the land is the constant `NOWHERE`, and a read wrote a rent of 500 into `NONE`.

**Cause.** The [twin](../values/shared-objects.md) gets copies of the arguments, for which the factory makes a new object.

**Fix.** If the factory has changed neither the copies nor the originals, it can safely have the originals again. The same object from both runs is shared.

**Test.** `SharedObjectsTest.aConstantThatIsChosenByAnArgumentsIdentityIsNotFilled`, which failed before.

**Cost.** A third run and two comparisons, for a factory with further setters whose arguments hold a mutable object of the application's. Not measured.
