# One node in two places of a Jackson tree read back as two

**Found by** a model-run test of the clients, with `SharedJsonNodeReadsBackTwice`. It also saw a `NaN` in a tree read back as text.

**Cause.** A tree was compared by its text alone, and its objects and arrays counted as unchangeable, since their fields are final.

**Fix.** They count as changeable, and the comparison walks them. A number must not come back as text.

**Cost.** Each level of a tree is compared again for the level above it. Not measured.

**Test.** `UnseenStateTest.aTreeOfJacksonsMustNotHoldOneNodeTwice`, which failed before the fix.
