# `remove-shard` said to delete a live shard

A model-run test of the operator's tools found it, with `RemoveShardSaysDeleteLiveShard` and `RemoveShardAgainNamesLiveServers`. In the first, a removal is
called off by `add-shard`, or forgotten by a rebuilt coordinator. In the second, it is run again with an old cluster file, after the hosts have come back as another shard.
Both times it exited with 0 and said to delete the folders of a shard that held half of the keys.

## Cause

`ShapeChange` waited until the coordinator's plan was done, which an abandoned plan is too. The advice then named the servers on the file's line,
whatever they had become. `add-shard` and `set-partitions` printed "Done" in the same way.

## Fix

- `Plan.hasMade` checks the final map: each removed group is gone, each added one has keys, and the shares are even. A rebuilt coordinator can leave a new shard with
  a twelfth of its share, so "has keys" alone would not do. `set-partitions` also checks the count.
- `add-shard` and `remove-shard` refuse a file that lacks a live shard, and ask each listed server which group it runs (`ListedServers`).
- Only a server that answers as the removed shard is named for deletion. The map's addresses cannot decide that, since a `replace` may have given the address to another group.
- `status` had the same trust in the file: a replaced server that still ran stood in for its dead successor. It now compares the file with each leader's list.

## Cost

One more round of status calls for each shard, which takes up to 3 s for each shard with a silent host. `add-shard` refuses an address at which a removed shard still runs.

## Tests

`UnfinishedChangeTest`. With the old commands six of the seven tests that it then had failed their assertions, and the seventh ran into its time limit. `OldFileTest` failed with the old `status`.
