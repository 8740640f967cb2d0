# After the upgrade, a backup could lack receipts

A model-run test of the records of version 6 found it before their release, by reading two changes side by side.

## Cause

Replicas take snapshots at different times, so after the upgrade each replays another part of the old log. The replay filed receipts in the new layout, while another replica
had the same ones in the old layout in its snapshot. Look-ups read both, so all replicas answered alike.
After 35 s of load on 0.11.1 and a kill, three real replicas had 16,800, 16,156 and 15,021 of 22,284 receipts in the old layout. With the fix, each had all of them there.

But a backup now goes on at another replica, from the record key that it had reached. It could read the old range where a receipt was in the new one, and the new range where it was in the old.
It reported success, and a retry in the restored cluster ran again. The steps that erase receipts, or clear away what has moved, also name records by their keys, and missed those at other replicas.

## Fix

While the group's level is below 0.12, a commit files its receipts as the earlier releases did. The level is an entry of the log, so all replicas change layouts at the same index.

To start a backup's copy again at each new replica would also have been sound, but would have left the replicas different.

## Cost

One comparison for each archived receipt.

## Tests

`UpgradedReplicasTest.aBackupThatChangesReplicasHasEveryReceiptOfTheOldLog`, in which 30 of 60 receipts were lost.
