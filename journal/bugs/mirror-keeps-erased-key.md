# The manual's mirror kept deleted and erased keys

Found by a model-run test of suspected losses. In `ManualsMirrorKeepsErasedKey` the handler failed for longer than changes are kept, and its copy then had two keys that the table lacked.

**Cause.** After a gap, a mirror calls `loading()` and reads the table again. That method does nothing by default, and a lambda cannot override it.

**Fix.** If a handler leaves `loading()` to the default, the mirror remembers the keys that it has given, and gives the deletion of those that a new reading lacks. The default method itself says so, since reflection would miss a handler that only passes the call on to a lambda. Failing such a mirror was rejected, since the manual's own sample would then stop for good.

A new process cannot know what an outside copy holds. So the manual's sample is now a map, and the page says that a search engine needs `loading()`.

**Cost.** About 100 bytes of heap for each key, for such handlers only.

**Test.** `MirrorTest.aHandlerThatKeepsItsCopyAfterAGapHearsOfTheKeysThatAreGone` fails on 0.12.0.
