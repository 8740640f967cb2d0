# One fast clock deleted everybody's sessions

It was a known limit, and a model-run test showed it as `FastClockDeletesSessions`. A member and an `export` whose clock was a day ahead removed 200 sessions that had an hour to live.

**Cause.** Reads, scans, watches and the code of writes judged a key by their own machine's clock. A slow clock likewise wrote keys that ended early.

**Fix.** A key is due only if the member's and the coordinator's clocks both say so, and a life counts from the later. [Which clock ends a key](../features/expiry-clock.md) has the design.
`import` turned a line's time into a time to live and back, which would now have moved it on a slow machine. It stores the time itself.

**Cost.** One small message with each renewal, in the same packet, and one a second from each following coordinator. A read of an expiring key reads the monotonic clock once more. A member's clock and environment are reached through one more object.
With a single coordinator, its wrong clock now makes keys live too long.

**Test.** `ExpiryScenarioTest`: a fast clock at the owner, at the caller, at a process that has just started, and while the coordinator is away; a slow one at a writer. Ten of those cases failed without the fix.
Six more give each coordinator a wrong clock. `DataCommandsTest` now demands an imported time exactly, and failed without the fix.
