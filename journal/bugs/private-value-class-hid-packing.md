# A private property of a value class changed from `UByte` to `Int` unnoticed

**Found by** a model-run test of 0.11.0's clients, with `KotlinWrapperHidesPacking`. Level 200 read as -56.

**Cause.** A value class with no public property was recorded by its name alone.

**Fix.** The value classes inside it are recorded too.

**Test.** A case of `ValueClassesTest.otherBitsAreRefused`, and the program, which failed before. **Cost.** None.
