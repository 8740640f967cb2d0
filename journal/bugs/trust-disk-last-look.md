# `trust-disk` ordered a group that had recovered meanwhile

**Found by** a model-run test of [the fix before it](trust-disk-forgotten-majority.md), with `TrustDiskOrdersGroupThatRecovered`. A hung server came back up to 4 s before the order, and its shard served again. The command began a new history all the same, and that server exited. No release had this.

**Cause.** The fix asked every server once more between the last look at the group and the order, and a silent one makes that take 4 s.

**Fix.** It asks first, and looks last.

**Test.** `LastLookTest`. Its first two forms were wrong: a closed port refuses at once, so the other server must listen and be silent. The program passed three times, and its control once.

**Left.** The same tester showed, with `OldLeadersReplacementIsForgotten`, that a replacement under a shard's leader from before 0.7.2 is not saved, since such a leader sends no line of replicas. It ends once an upgraded replica has led the group.
