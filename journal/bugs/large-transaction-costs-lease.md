# A transaction within every limit cost its member the lease

**Found by** a model-run review of the design (`LargeTransactionCostsLease`). A transaction on 64 long keys, with 16 MiB of values, history and changes, shared its commit with seven puts. The message had 67.6 MB, the engine's turn threw, and the member gave up its lease.

**Cause.** A batch took any write while it was not yet full, and a write's size is known only once its code has run. The largest write takes about 62 MiB by itself. A message that was too large also threw on the actor's thread, whichever process sent it.

**Fix.** After the code has run, `CommitSize` counts the most that it can add. If that would not fit beside the open batches of its keys, the job keeps its effect and waits until they have been sent. Such a write joins no crowd and no series.
A message that is still too large is logged and counts as lost, so it fails only its request.

**A wrong guess.** Dropping the message is not enough for a commit. `LongRefusalCostsLease` showed that it was sent again for ever, and kept its keys. The committer now measures a commit of over 32 MiB, and abandons one that does not fit. That guard ran with that program before its own fix, and no test reaches it now.

**Cost.** Two short loops over each write's keys. A commit of over 32 MiB is encoded twice.

**Tests.** `LargestCommitTest` and `NodeTest.aMessageThatIsTooLargeIsLostAndFailsNothingElse`, which both fail without the fix. `NodeTest`'s case of a failure that is passed on now uses a message that cannot be written.
