# A new or rebuilt coordinator did not know that the store has timers

Model-run tests of the servers and of the operator's tools found it. In `RestoredTimersNeverRun` a service was up before `restore`, and ran none of 50 timers.
In `RestoreLetsOldMemberStopTimers` and `RebuildAdmitsOldMember` a member of 0.8.0 was admitted, and all timers then waited for it to leave.

## Cause

Both facts were only in the lease group's log. Members put them there, and asked the store only when they joined.

## Fix

Each shard says in its answers to the coordinator whether it has had history, events or timers, and the coordinator logs that. An older member that has joined by then is renewed no more. See [the design](../replication/facts-after-repairs.md).
On PostgreSQL the coordinator cannot ask the store, so there the members still do. One that has no command now asks too, or no metric would show overdue timers.

## Cost

On PostgreSQL, two reads when a member with no command joins.

## Tests

`RepairsTest.aMemberThatWasUpBeforeARestoreRunsItsTimers` and `FactsCopyTest.anOldMemberThatJoinedBeforeTimersWereRestoredIsTurnedAway`.
`OneCoordinatorTest.aMemberWithNoCommandShowsOverdueTimersAfterARebuild` is the one for PostgreSQL.
