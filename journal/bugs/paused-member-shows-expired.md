# A member that had been paused showed expired keys

**Found by** a model-run test of the core, with `PausedMemberShowsExpiredKeys`. After a pause of 2.2 s, an owner returned sessions that had ended a second before. It was new in 0.7.0.

**Cause.** The coordinator's time had lain in the socket through the pause. The member counted its age as 0.5 s at most, so its clock for expiry went back until the next renewal.

**Fix.** A member that has a time keeps it if the new one took 0.5 s or more. Only a first time is taken at any age.

**Test.** `CheckedClockTest`.

## After a suspension

Of 50,000 fresh seeds with expiry on 0.7.2, seed 82041312 fails: a transaction saw a value 2 s after its time. Its runner had been suspended for 3.3 s, which stops the monotonic clock by which a member counts the coordinator's time on.
So that time was behind until the next one came, and a key is due only by both clocks. That is the case of a clock that is behind in docs/promises.md. No call had found the key absent, so P10 held.

The checker objects because the simulated machine sets its monotonic clock back only at the end of a suspension, and the call began before that. With the checker reading the stopped clock instead, the seed passes.
So the checker was wrong, and now reads `Machine.leastNanosToCome`. That differs only while a member is suspended, and the checks of order are unchanged. A seed means another run in each build, so this was shown on 0.7.2: the seed fails there, and passes with only that change.
