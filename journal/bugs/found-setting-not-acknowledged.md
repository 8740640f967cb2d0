# A call returned on a setting that the coordinator had not copied

**Found by** reading, as a race between two `keepFor`s. A model-run test of the servers then showed it with no race, in `RepeatedDiscardIsUndone`: with the coordinator down, a second `discard()` returned, and `trust-disk` turned the history on again.

**Cause.** `Retention` returned once a read showed the wanted setting. Only the answer to a setting waits for the copy.

**Fix.** A call that finds its setting there gives it to the store again, and waits for that answer. Holding back the read would have made every member's start wait for the copy.

**Cost.** Two more rounds of each shard in a `keepFor`, `shortenTo` or `discard` that changes nothing. The last two then need the coordinator too.

**Tests.** The program, and `FoundSettingTest`, which failed without the fix.
