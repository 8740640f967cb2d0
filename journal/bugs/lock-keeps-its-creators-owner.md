# A cluster file's lock shut its owner out

**Found by** reading. After root had edited a cluster file once, the file's owner could not open `NAME.lock`, and so could run no command that edits it.

**Cause.** The lock got its creator's owner and umask.

**Fix.** A new lock gets the file's mode, group and owner, as far as its creator may give them. One that exists is left as it is. There is no cost.

**Test.** `FileLockTest`.
