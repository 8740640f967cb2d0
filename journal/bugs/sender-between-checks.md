# A subscriber could acknowledge between two checks

This was a known issue, from reading the code. Under `*` a subscriber, or a second standby, could acknowledge commits in the standby's place for up to 5 s. The test below shows a commit acknowledged beside an unchecked subscriber.

**Cause.** The senders were checked on a timer, and answers did not depend on it.

**Fix.** Each call names the senders that its process has checked. After its commit the procedure compares them with the present ones, and gives no answer if they differ. The process then surveys the primary, which needs no other host, and sends the call again.
Under `*` it also waits while no standby is connected, since a backup's stream of the log can acknowledge too.

Refusing `*` outright would have been simpler, but leaves two standbys of one name. A check before the commit misses the usual case, a commit that waits for an absent standby when the subscriber comes.
My first version ended the process's admission when the standby had merely left. It then resent nothing, and `DurabilityTest` hung.

**Cost.** With a synchronous standby, each durable call reads the list of senders in shared memory. I did not measure that. Each connection has one call repeated, and one error in the server's log, when a sender comes or goes.

**What is left.** A sender that connects, acknowledges and leaves within one call. A backup under `*` beside a standby that is connected but stalled. Processes of 0.7.0 and earlier keep their own checks.

**Test.** `StandbysTest.noCommitIsAcknowledgedWhileASubscriberMayHaveStoodInForTheStandby` failed without the fix. `sendersThatNoCommitWaitsForComeAndGoBetweenAnyCalls` covers the resend.

**Still open.** `PassingSenderAcknowledges` shows the first of those, and the promoted standby lacks the write. It pauses the gateway's server processes while the sender passes; without that, the sender has only
the moment between its word and the procedure's look. Now that [a wildcard is refused](wildcard-acknowledges.md), the sender must also have the standby's name.
No fix was built: PostgreSQL does not say whose word released a commit, and shows a plain user no standby's position.
