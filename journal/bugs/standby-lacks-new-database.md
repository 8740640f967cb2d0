# A test opened a store before the standby had its database

**Found by** a full run of CI on a busy machine, in which `ConnectionTest.aDeposedPrimaryThatIsBehindDoesNotHaltItsSuccessor` failed in its set-up.

**Cause.** A commit waits until the standby has synced it, and not until it has replayed it. The test made a database and opened a store at once, which asks the standby for its `fsync`. The database did not exist there yet.
The store rightly threw an error that may pass, and a member would have tried again. Every test that makes a database or a user had this race.

**Fix.** `TestServer` makes both, and a grant, which a second reader saw has the same race, under `synchronous_commit = remote_apply`. No assertion or limit changed, and the product is as it was.

**Test.** That `ConnectionTest` case. With `recovery_min_apply_delay` at 500 ms, set only for the trial, it failed without the fix and passed with it.
