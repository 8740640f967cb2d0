# A running member went over to a copy whose original was in use

**Found by** a model-run test of the clients. One direct member was cut off from the coordinator, and [noted that](copy-while-cut-off.md) in the database. Another lost its way to that database, and an asynchronous copy in its URL was promoted.
It went over, and both databases acknowledged deposits to one key.

**Cause.** Only a process that started looked for notes. Even that one counted only those newer than the mark, and a note is renewed every 2 to 3 s while others renew the mark each second.

**Fix.** A running process looks too, unless its last server had a synchronous standby. Notes count from 5 s before the mark, so a process takes its own back as soon as it hears the coordinator.
It does so on a new server too, or a failover during an outage of the coordinator would leave every process refused for the others' notes. Those of 0.7.1 take none back until they are closed.

**Cost.** Without a synchronous standby, a failover or a crash that changes the server's address now also holds up running processes while one that was cut off has not come back. If that one was killed, it takes `after_restore`, as it did for a start.
A failover with no note checks as before, with one more query for each look at the mark.

**What is left.** If the original has a synchronous standby and a third server is promoted, a running process still goes over. It cannot tell that server from the standby, and to check every promotion would let one cut-off process stop a synchronous failover.
`ThirdServerIsTakenForStandby` shows it: both databases acknowledged deposits to one key.

**Tests.** `CopyInUseTest`: three cases fail without the fix, and two guard what must be accepted. The finder's program showed the fault before. It did not in three runs after, nor with the promotion at once, for a running or a restarted member.
On separate processes, both members also followed an asynchronous failover, with the coordinator running and after it had been paused for 7 s.

## What a test of the fix found

A model-run test showed two cases, and both are open.

`IsolatedMemberReturnsToOriginal` loses a write, as it did before the fix. The member that is cut off is also paused for 12 s, so its note ages, the copy is admitted, and the member wakes on the original.
It would take a rule that no process writes after such a gap until it has heard the coordinator. Then any pause during an outage of the coordinator would stop a member's writes. That was not built.

`ClosedMemberBlocksFailover` is a price of the fix. A member that is closed while both the coordinator and the primary are away cannot take its note back, so an asynchronous standby is refused until `after_restore`.
`close` could delete its note on a server that has not admitted it, but no other call writes to such a server, and that was not built. The fix stays, since two databases that acknowledge are worse.
