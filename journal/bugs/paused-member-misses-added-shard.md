# A paused member missed the repair of an added shard

**Found by** reading, as the limit of [an earlier fix](paused-member-outlives-repair.md), and shown by `PausedMemberOutlivesAddedShard`. A member wrote a key and was paused. A shard was added, got the key and lost its disks. After `trust-disk` the member read the key as absent, and went on for good.

**Cause.** The first history in which it met that shard was the repaired one.

**Fix.** The coordinator sends its list of histories with every grant, so a member that holds a lease knows each shard. Without a lease it takes no answer from a shard that it has never met.
At its next admission it ends if the coordinator names that shard as repaired, or has been rebuilt and cannot know.

| Option | Verdict |
|---|---|
| Only send the list with renewals | A member that is paused before `add-shard` hears none |
| Only judge at the next admission | Its first read reaches the shard before that |
| End every member that has missed a shard | It ends sound ones after any cut during `add-shard` |
| The shard says in each answer that it was repaired | Exact, but a new level |

**Cost.** One more small message for each renewal on the bundled store. A member that has had no lease since a shard entered the map, and has never been answered by it, cannot read from it until it joins again. That includes the coordinator's loss in the half second after that step.
Such a member is ended needlessly if the coordinator is then rebuilt, or if `add-shard` had to begin the shard again, since the registry records that as a repair.

**Limits.** With a coordinator before 0.11.1 a member goes on as before, since it could not tell a shard that it has missed from one of which it was never told.

**Tests.** The program and three cases of `OutlivedRepairTest` failed without the fix. `LeaseRoleTest` has when the list is sent.
