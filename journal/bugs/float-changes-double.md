# An old build's float changed a new build's double

**Found by** a model-run test of the clients, with `OldFloatChangesNewDouble`. A new build had widened a float. An old build on JDK 17 changed another field, and 1,234,567,900 became 1,234,567,940.

**Cause.** JDK 17 prints more digits of a large float than later ones, so either text is accepted as that float. The write then stored its own, which is another double.

**Fix.** A write keeps the stored digits of such a number (`StoredDigits`), in the way that it keeps stored empty fields.

Always writing the shortest text would only move the fault to the doubles that look like JDK 17's floats. Refusing the write would stop a fleet that has two JDKs.

**Left.** Two doubles under one name in one write that are the two texts of the same float both get the first. A copy by `get` and `put` to another key has the old build's digits.

**Cost.** A process that has met such a number traces what each write of that type has read. Not measured.

**Test.** `ReproductionTest.aFloatKeepsItsStoredDigitsAndGivesThemToNoOtherNumber`, which failed before. Two rows of `anotherSpellingIsTheSameValue` had demanded this JDK's digits, and now demand the stored ones.
