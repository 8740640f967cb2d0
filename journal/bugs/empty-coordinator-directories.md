# An empty coordinator took another number of partitions

A model-run test of the servers found it, with `EmptyCoordinatorTakesOtherDirectories`. In a cluster with `directories=2`, one coordinator started empty with a file that said 1. Once it led, it granted keys that the
other partition had granted too, and a member read stale values.

## Cause

The first map of partitions comes from each replica's own file. A used folder pins the number, but an empty one pins nothing, and servers compared only the number of shards.

## Fix

Coordinators add the number to the lines that servers trade (`DirectoryCount`). One that differs does not count as having answered, and a coordinator's replicas catch up only once most coordinators have. So the odd one never
serves, and it exits when most are seen to differ. The rule for shards, that the server which has seen less is wrong, would not do: an empty coordinator soon hears of every group from the shards, which have no opinion on this number.

## Cost

A coordinator is ready only once most of those in its file have answered. Servers of earlier releases name no number, so the check holds once most coordinators are upgraded.

## Tests

`EditedDirectoriesTest`, with a lower and a higher number in a used cluster, and in a new one. Without the fix all three failed; in two the odd server became ready.
