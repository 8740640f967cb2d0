# Every long backup of several shards failed

A model-run test of the operator's tools found it, with `LongBackupAlwaysFails`. The first shard took over a minute to copy, and the backup then failed at the second, with no fault.

## Cause

A shard closes a view that has not been used for 60 s, in case the command has died. The shards are copied in turn, so the later ones heard nothing.

## Fix

Between pages, every 5 s, `BackupCut` asks each shard that is left for an empty page. That needs no new message, so it works against earlier servers, and it finds a change of leader early.
The first draft reminded only the shards after the present one. The new test failed on it: one slow last page of a shard and one slow first page of the next added up.

## Cost

One small call to each waiting shard every 5 s. A view keeps old records on its disk for as long as the backup needs it.

## Tests

`WholeBackupTest.theLastShardKeepsItsViewWhileTheOthersTakeMinutes`, which without the fix got "Shard 1 changed leader or began another backup". The program now writes its 10,000 rows in 158 s.
