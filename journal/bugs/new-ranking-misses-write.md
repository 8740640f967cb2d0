# On PostgreSQL, a new ranking missed a write for good

Found by a model-run test of rankings. In `NewRankingMissesWriteForGood` a commit of 3 MB was under way while another service called `keepFor` and `ranking`. The ranking kept the old score.

**Cause.** `commit_4` checks without a lock whether a feed is on. A commit that had passed the check filed no change, and became visible after the ranking had read the rows.

**Fix.** `keepFor` gives the store its setting twice, the second time with the moment since which it is kept. `set_history` now waits for the commits under way whenever it finds the setting on and without that moment. A mirror that finds such a setting gives it to the store again, and so waits too. An exclusive lock in `set_history` would have been shorter, but would hold up every commit behind the slowest.

**Cost.** The first `keepFor` waits for the longest commit that is under way.

**Test.** `IndexEntriesTest.aCommitThatBeganBeforeTheChangesWereKeptIsInARanking` fails on 0.12.0.
