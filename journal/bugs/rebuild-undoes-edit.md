# One command undid another's edit of the cluster file

A model-run test of the operator's tools found it, with `RebuildUndoesOtherEdit`. `replace` edited the file while `rebuild-coordinator` waited out the leases, and the latter put the dead address back.

## Cause

Each command wrote all the settings that it had read at its start. `add-shard` and `remove-shard` did so too.

## Fix

`ClusterFile.edit` applies a function to what the file says now, under a lock on a file beside it. The file itself cannot carry the lock, since each edit replaces it.
`rebuild-coordinator` also asks the coordinators again after its wait, in case something has restarted one. It asks those that the shards name too, since its file may be from before they were all replaced.

`RebuildUndoesOtherEdit` passed three times. It starts no server, and `replace` has since come to ask the group before it edits, so the program now waits with it. A copy that starts the shard passes, and the tests below take its place.

## Cost

An empty `.lock` file stays beside the cluster file.

## Tests

`ServerCommandsTest.aRebuildKeepsAnEditThatIsMadeWhileItWaits`, which failed with the old command, and `ClusterFileTest.editsAtTheSameTimeAreAllKept`. `OldFileTest` failed without the question to the shards.
