# A shard that had begun, but was never added, could not be added

**Found by** `NeverAddedShardCannotBeAdded`. `add-shard` is stopped after the new servers have elected a leader. They get new volumes, and the next `add-shard` waits for an hour.

**Cause.** A registered shard is never ordered again, and neither is one with a mark. Both stand for "it may hold data". The coordinator has the exact fact: keys reach only a shard that is in its logged map.

| Option | Verdict |
|---|---|
| Tell the operator to run `trust-disk` | That stops every member, for a shard with nothing to lose |
| Enter it as unborn again | Every server's mark would have to be taken back, and the first folders could return as the same shard |
| **`add-shard` gives it a new history** | Chosen. It is the order of `trust-disk`, so the first folders are refused from then on |

The registry takes `BeginAgain` only for a shard that was never in the map, is in no plan, and is as the command saw it, and only while the store confirms this coordinator, whose map could otherwise be old.
The check is the leader's, so a paused command cannot act on an old map. Every replica must answer, and most must be empty.

After a rebuild the registry lacks such a shard, and its mark alone held it back. That is mended too. Both cases of `BeginningTest.aShardThatBeganButWasNeverAddedIsAddedOnEmptyFolders` failed without the fix, and `RegistrarTest` has the refusals.
