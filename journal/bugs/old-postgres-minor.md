# A minor release that can skip its standby was accepted

Found by a model-run test of the limits that 0.6.0's documents stated. In `OldPostgresMinorIsAccepted`, PostgreSQL 15.8 acknowledged a write just after a restart with its standby away.

**Cause.** The manual asked for a release of May 2025 or later, and nothing checked it.

**Fix.** With a synchronous standby, a release before 15.13, 16.9 or 17.5 is refused, unless `minor_release` is declared. The tests and the lab start 18.1, and Debian's is 15.18.

**Cost.** Such a server must be updated before the upgrade.

**Test.** `StandbyRulesTest` has both sides of each boundary. It tests new code, so the failure without the fix is the program's, which now passes on conda-forge's 15.8.
