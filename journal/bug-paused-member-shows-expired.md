# A member that had been paused showed expired keys

**Found by** a model-run test of the core, with `PausedMemberShowsExpiredKeys`. After a pause of 2.2 s, an owner returned sessions that had ended a second before. It was new in 0.7.0.

**Cause.** The coordinator's time had lain in the socket through the pause. The member counted its age as 0.5 s at most, so its clock for expiry went back until the next renewal.

**Fix.** A member that has a time keeps it if the new one took 0.5 s or more. Only a first time is taken at any age.

**Test.** `CheckedClockTest`.
