# An entry from an old disk admitted the first build

**Found by** reading, as the limit of [the entry's copies](entry-copies-after-reshaping-and-old-disks.md). After `trust-disk`, a build that adds `rank` and lacks `fame` was admitted by an entry from before `fame`, and the copies then lost `fame` too.

**Cause.** A member added its lines first, and looked at the copies afterwards.

**Fix.** Before it first changes an entry, it reads the copies, and puts a later one back. A build that adds nothing was admitted before, so its opening still needs only the entry's shard.

**A copy that is out of reach.** 0.11.0 went on by the entry after one timeout, so that one shard's outage stops no deploy. The build now waits for the copies if the coordinator has named any shard as repaired, or has been rebuilt and cannot know. Always waiting would be simpler, but would stop deploys in clusters whose entries cannot have gone back.

**A later entry with no more lines.** Retirements are only ever added, so of two entries with the same lines the one with more retirements is later. An accepted change was always a line, and came back already.

**Still open.** The end of a hold is lost with its disk. `schema --retire` begins by holding a field, so an entry with a hold that its copy lacks may be the later or the earlier. Only a counter could tell, which earlier releases would drop or not raise.

**Cost.** Two reads when a build changes an entry. While a copy's shard is down, that table's first writes wait for one timeout, or after any repair or rebuild until the shard is back.

**Tests.** In `EntryCopiesTest`, `aFirstBuildThatAddsLinesIsJudgedByTheLaterEntry`, `afterTrustDiskSuchABuildWaitsForTheCopies` and `aLaterEntryThatOnlyRetiredAFieldComesBack` failed without their fixes. `aLaterEntryThatOnlyEndedAHold` is expected to fail.
