# Rankings that had fallen behind never caught up

Found by a model-run test of limits. In `RankingsNeverCatchUp` five rankings shared a slow link. They stayed at half of the table, while the shard sent the same pages for good and a fifth of other writes failed.

**Cause.** A mirror asked for 16 pages at once, dropped each that came after the member's timeout, and asked again. Consumers had [the same bug](catching-up-overloaded-member.md), and mirrors did not use its fix.

**Fix.** A mirror's pages take their turns in `PageReads`, and each is used however late it comes. A late page does not count as having reached the end for a `catchUp` that was called after it was asked for. Pages of rows are no longer asked for twice either. In the program, all five rankings were whole 20 s after the last write, and no other write failed.

**Cost.** A member's mirrors and consumers share 16 reads for each shard.

**Test.** `ChangesTest` fails if a late page is asked for again.
