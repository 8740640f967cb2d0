# A slow shard started a storm of rereads

**Found by** a model-run test of [the fix for a silent shard](frozen-shard-stalls-slow-handler.md), which caused it. No release has that fix.

**How it showed.** A handler with a backlog of 2 KB values took 2 s for a call. One shard's link narrowed to 2.5 Mbit/s, or 1.7 s a page.
The handler idled for 6 to 12 s, four or five times in 90 s, and got 9,250 to 11,000 items. With 0.11.0 it had no pause over 5 s, and got 14,000. Nothing was lost.

**Cause.** `Delivery.rereadStale` takes a shard for silent once a range's turn has ended, and then reads all stale pages again. The fix ended a turn after 0.5 s, where it was 5 s.
The slow shard's eight pages then queued for 13 s, so they missed their turns, and that started the next round.

**Fix.** That fix is undone: a range keeps its turn for 5 s, as in 0.11.0. A stall at each outage is less bad than stalls for as long as a link is narrow.
Leaving out only the reading of all pages gave 13,250 items in 100 s and still two pauses, of 5 and 8 s, in one run.

**Result.** No pause over 5 s in three runs, with 14,000 items or more. In a fourth, which printed shorter pauses too, the longest was 3.3 s.

**Cost.** `FrozenShardStallsSlowHandler` is open again.

**Test.** `SlowShardStartsRereadStorm`, and `ReadAheadTest.aShardOnANarrowLinkIsNotTakenForSilent`, where one shard's pages come one after another.
With the short turn, the scripted handler waited up to 14 s at 1 to 1.5 s a page. It now waits 2 s at most.

**What is left.** The storm still starts once pages queue for longer than a turn of 5 s, with the rule that 0.11.0 has too. The program's link is near that edge: at 2 Mbit/s, one run had pauses of 11 and 16 s.
So CI lists it with that open bug, and the JUnit case guards the undoing. The scripted feed storms from 1.6 s a page. `ReadAheadTest.aShardOnAStillNarrowerLink` is expected to fail.
