# With slow commits and transfers, no backup succeeded

**Found by** a model-run test of the servers. `SlowCommitsStopBackups` shows it. With syncs of 130 ms, each backup failed, and so did a third of the game's calls meanwhile.

**Cause.** The hold of 1 s had to cover six rounds and the command's pauses after "busy". Five tries followed each other with no gap.

**Fix.** The barrier goes first, beside the transactions that are ending, and the hold does not wait for their outcomes to be forgotten. That leaves four rounds. The leader answers as soon as it can. After a hold has run out, the next lasts 2 s, and the command waits 3 s between tries.

**Tests.** `SlowCommitsTest`.

**Cost.** A backup that cannot succeed takes 20 s to say so, and holds commits for 2 s at a time.
