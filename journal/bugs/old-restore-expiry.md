# An old `restore` misread keys that expire

A model-run test of the operator's tools found it, with `OldRestoreMisreadsExpiringKeys`. The `restore` of 0.5.0 took a backup of 0.6.0, and that cluster gave the expiry header as part of a value.

## Cause

0.6.0 put a header into values and left the backup's version at 1.

## Fix

A backup has version 2, with the same layout. Version 1 is still read. Raising it only for a file with an expiring key would let 0.6.0 read the others, but the head is written before that is known. Backups that 0.6.0 has written keep version 1, and no new release can make an old one refuse them.

## Cost

0.6.0 and earlier cannot restore a backup of this release. To be able to go back, keep one from before the upgrade.

## Tests

`StoredFormatTest.aNewBackupIsRefusedAsVersionOneAndALaterOneHere`, which failed with the old code, and `aBackupWithAKeyThatExpires`, on a sample of each version.
