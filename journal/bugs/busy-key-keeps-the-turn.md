# One key's backlog keeps a subscription's turn

**Found by** a model-run test of the last fixes to feeds. **Open,** and in 0.10.0 too.

**How it showed.** One key had a backlog of 200 commits of 1,000 events, at 1 ms an event. The other 15 parts got nothing in 24 s.

**Cause.** A part's turn lasts a page, which is bounded in bytes and not in items.

**Fix.** None was tried yet.

**Test.** `BusyKeyKeepsTheTurn`, which is expected to fail.
