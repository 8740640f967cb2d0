# A getter's `String.format` made a value unreadable on another machine

**Found by** a model-run test of suspected bugs, with `GetterMakesValueUnreadable`.

**Cause.** A read checks that the getter gives back what was stored. "4,50" is not "4.50", so it looked as if the setter had changed the value.

**Fix.** If only numbers are behind the getter, texts that differ in the script of their digits or the marks between them are the same.

**Test.** `LocalNumbersTest`.

**Cost.** None on a read whose text is equal.
