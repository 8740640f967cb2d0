# An unreadable note stopped a sound server

**Found by** a model-run reading of the servers. A server that could not read `NAME.started`, as when another user had made it, did not start.

**Cause.** Only a failure to write the note was caught.

**Fix.** A server whose folder remembers a group needs no note, and logs a warning. One with an empty folder still refuses, and now says why.

**Test.** `LostGroupTest.anUnreadableNoteStopsOnlyAServerWhoseFolderIsEmpty`.
