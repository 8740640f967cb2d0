# A long erasure took both of a member's connections

**Found by** a model-run test of PostgreSQL. While a direct member erased a key with 300,000 receipts on a busy database, its other writes waited for 2 to 4 s.

**Cause.** Samples of `pg_stat_activity` showed it. An erasure outlasts its cancellation, but its connection was dropped after 5 s. The other connection then sent it again and waited for its row, and the new connection waited for its predecessor.

**Fix.** An erasure gets 20 s with its first try.

**Test.** `TimeoutsTest.aLongErasureHoldsUpNoOtherCall` now lets the erasure last for over 5 s. In two runs on real processes the erasure took only 4.1 s, so they show nothing.

**Cost.** After a server has vanished without a word, an erasure that was under way is sent again after 20 s. One that needs longer than that still meets its own copy.
