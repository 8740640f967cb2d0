# Two retired coordinators and an emptied one began a second coordinator

**Found by** a model-run reading of the servers. On separate processes, two of three coordinators were replaced. They came back empty on the old file, as did the third. They admitted a member, and a member of the real
two then read stale values of 20 keys of 20.

**Cause.** Empty coordinators took a shard's list for their own if it shared any address with theirs. But the two that it did not share are a majority, and go on serving.

**Fix.** They are held back if most of the servers that a shard names are missing from their file, which is the database's rule too.

That alone would have broken a rebuild on two new addresses. A shard took up the generation of any list that overlapped its own, so it would have named the former coordinators with the new generation.
It now does so only if most of its list remain. A shard of 0.7.0 still does, so its answer is held to the old rule.

**Cost.** Empty coordinators on mostly new addresses need `rebuild-coordinator`.

**What is left,** by reading. If no shard answers, the three still elect a leader, which admits nobody. Its marks are not left out as those of wholly other coordinators are, since a real coordinator with an old file
would then miss a rollback. So the real ones may need a rebuild at their next whole restart.

**Test.** `RivalCoordinatorTest`.
