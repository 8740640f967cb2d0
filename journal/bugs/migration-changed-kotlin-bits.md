# A migration that widens a number changed Kotlin's unsigned ones

**Found by** a model-run test of the clients: `WideningCorruptsKotlinUnsigned`.

**How it showed.** The manual's migration took a `UInt` to a `ULong` and a `UByte` to an `Int`. Three billion gold became 18 quintillion and level 200 became -56, and `migrate` reported success.

**Cause.** A value class is stored as the bits that it wraps. Functions on JSON pass those on, and the way back gives the same bits, so no check of a value sees a loss.

**Fix.** A build is refused if only functions on JSON lead from a stored version to its own, and a field has another packing in the two. The message names `Migration.of`, whose functions get the real classes. Showing the functions the true number would change what the functions of released programs get.

**Cost.** A function that corrects the bits itself is refused too, until no value of the earlier version is left.

**What is left.** A function that moves the field to another name while it changes the class is not compared. Neither is version 0 of events and timers, which has no entry.

**Test.** `ValueClassesTest`.
