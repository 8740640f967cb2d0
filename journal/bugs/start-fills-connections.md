# Tries to start filled `max_connections`

Found by a model-run test of PostgreSQL. In `StartFillsConnections` two gateways started while the standby was away, and had left 46 server processes after 150 s.

**Cause.** A server process that waits for the standby does not notice that its caller has gone. Resends queue behind it by their lane, but each try to start has a new lane. The wait for the schema's lock had no limit either.

**Fix.** A start takes one of four locks before its first commit, so at most four wait for the standby, in the whole fleet and however often processes are restarted. The others give up after 2 s. The wait for the schema's lock ends after 4 s.

**Cost.** At most four starts make their first commit at a time.

**What is left.** Each connection of a running process still leaves one server process behind, so two gateways can have up to 64; `AbsentStandbyDoublesConnections` shows it. Ending those would make their commits visible before the standby has them. None of these was built:

| Considered | Why not |
|---|---|
| Cancel a call before its connection is dropped | A slow call, such as a large erasure, would never end. Today its resend finds it done |
| Have the next connection cancel a predecessor that waits for the standby | Both exist for a moment, so the peak stays. And commits that no standby has would pile up |
| Keep waiting on the connection | A server that waits cannot be told from one that is gone without another connection |

**Test.** `DurabilityTest.triesToStartLeaveNoPileOfServerProcessesWhileTheStandbyIsAway`, on a new and a used database. Both timed out without the fix.
