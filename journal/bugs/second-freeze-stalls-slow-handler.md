# A shard's second freeze stalls a slow handler

**Found by** a model-run test of [the fix for a silent shard](frozen-shard-stalls-slow-handler.md). **Open.**

**How it showed.** A shard was frozen three times for 13 s, 3 s apart. With that fix, the first freeze held the handler up for 1.1 s and a later one for 5.6 s.

**Cause.** The fix went by how long a range's last answer had taken, and took the whole outage for that.

**Fix.** None. That fix was undone for [another reason](slow-shard-starts-reread-storm.md), so a freeze costs up to 10 s, as in 0.11.0.

**Test.** `SecondFreezeStallsSlowHandler`, which is expected to fail. It is kept so that the next fix must bear repeated outages.
