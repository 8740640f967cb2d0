# An old procedure deleted a value with new fields

**Found by** a model-run test of the clients, with `OldCommandClearsUnknownMail`. An old process read mail, saw only its gold, and called a transfer that paid that gold and set the mail to null. At another old owner, the gems were gone.

**Cause.** A `set(null)` with no `get` was treated like `delete`, which only asks whether this process has read such a value. But a procedure's owner is not the process that has read.

**Fix.** A procedure's `set(null)` looks at the value, and is refused if that has unknown fields. A value that cannot be read at all can still be deleted.
The caller could instead run all its procedures itself once it has read such a value. That would also refuse those that a new owner runs correctly.

**Left.** A new owner runs its own code on an old caller's argument, as with any procedure whose version was not raised.

**Cost.** One decoding of an unchecked value that a procedure deletes.

**Test.** `UnknownFieldsTest.codeDoesNotDeleteOneUnreadSinceItsCallerMayHaveReadIt`, which failed before. The test beside it had demanded that delete.
