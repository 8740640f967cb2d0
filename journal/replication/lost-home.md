# A lost shard takes a few transfers' parts on healthy shards with it

After `trust-disk --accept-loss` on a shard with no good disk, up to five answered transfers had also lost their part on a healthy shard. This is why no rule at that shard can keep them.

They are those whose [home](../store/cross-shard-commit.md) was the lost shard, and which the healthy one had prepared and not yet finished. All that survives of one is its prepared part. That is the same, byte for byte, in two runs:

| At the home, before its disks were lost | The caller was told |
|---|---|
| It staged its part, and got the vote | Committed |
| Its part did not fit, or a claim aborted the attempt, and the healthy shard had not asked yet | Rejected. The call may then have ended as not applied, or have run again |

So the healthy shard must do the same in both. To commit applies half of a transfer that was refused, or applies it twice. To abort loses a transfer whole, and its other half is lost in any case.

| Other way | Why not |
|---|---|
| Ask the member that made the commit | `trust-disk` needs every member stopped |
| Answer only once every shard has finished | The two runs then differ, and an answered transfer keeps its part. But it costs two more synced rounds on each such commit, and holds every answer while one shard elects. What it saves is half of a transfer, where now the books still balance |

So the loss is not unavoidable, but the only cure turns a transfer that is lost whole into one that is applied by half. The abort stays, and the healthy shard logs the keys. This is by argument; nothing was built.
