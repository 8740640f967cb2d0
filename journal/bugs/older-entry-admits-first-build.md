# An entry from an old disk admitted the first build

**Found by** reading, as the limit of [the entry's copies](entry-copies-after-reshaping-and-old-disks.md). After `trust-disk`, a build that adds `rank` and lacks `fame` was admitted by an entry from before `fame`, and the copies then lost `fame` too.

**Cause.** A member added its lines first, and looked at the copies afterwards.

**Fix.** Before it first changes an entry, it reads the copies, and puts a later one back. A build that adds nothing was admitted before, so its opening still needs only the entry's shard.

**Still open.** If a copy's shard does not answer within the timeout, the build goes on by the entry, so that one shard's outage stops no deploy. A change that added no line, such as a retirement, is lost with its disk.

**Cost.** Two reads when a build changes an entry. While a copy's shard is down, that table's first writes wait for one timeout.

**Test.** `EntryCopiesTest.aFirstBuildThatAddsLinesIsJudgedByTheLaterEntry` failed without the fix.
