# An old member returned the expiry header as part of a value

These were known limits, and a model-run test showed them as `PausedOldMemberReadsHeader` and `RebuiltCoordinatorAdmitsOldMember`. A member of 0.5.0 read 23 bytes where 3 had been put.

**Cause.** Only the lease group kept old members out. One that had lost its lease could still read the store, and a rebuilt coordinator had forgotten that keys expire.

**Fix.** Whoever has the value withholds it. Shards, gateways and members send no read, claim, page, reservation, loan, copy or result with a header to a process below level 0.6. That release can read no refusal, so its call times out.
An old member that talks to PostgreSQL directly passes none of those, and can still misread.

**Cost.** A comparison of levels for each such message. A rebuilt coordinator still admits the old member, and writes with a time to live are refused, naming it, until it stops.

**Test.** `OldReadersTest` covers each message, and `ExpiryScenarioTest` pauses an old member. Both failed without the fix.
The simulation plays an old shard with today's code, which then withheld rows from every member, and 6 of the first 25 seeds failed. Its network now applies this rule by the receiver's level alone.
