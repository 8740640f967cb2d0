# With no copy of the settings left, writes went unrecorded in silence

**Found by** a model-run test of the servers, in `TrustDiskInUpgradeStopsRecording`, and by reading. After `trust-disk`, confirmed writes reached neither history nor consumers, and `status` exited with 0.
It took the loss of every shard's disks, and one of these: a rebuilt coordinator, a shard of 0.9.1, or a setting under 250 ms old. 0.10.0 only printed a warning.

**Cause.** The coordinator gave back whatever it had, and could not tell an empty copy from a cluster with no settings.

**Fix.** It now knows whether its copy is complete.

- A shard answers a setting, or a restore's settings, only once the coordinator has logged it (`CopiedSettings`). It asks for that at once, and does not wait for the next poll.
- The copy is marked complete when a whole shard that works so has told all of its settings.
- A shard is resumed if the copy is complete, or a whole shard has answered since its loss. Otherwise it serves nothing, and `status` and `trust-disk` exit with 1 and name `--accept-lost-settings`. That is refused while a member runs.

| Option | Verdict |
|---|---|
| Ask the operator whenever no shard is whole | No change to `keepFor`, but every repair of a cluster with one shard would ask, and the option would become a habit |
| Resume, and store a doubt that bars writes but lets settings through | `keep-history` could then come first. But it is a new stored fact that moves and backups must carry, and members are stopped anyway |
| **Do not resume** | Chosen. The wait already outlasts restarts, rebuilds and interrupted commands |

A shard also waits if it cannot tell how its history began, as with folders from before 0.7.1. A first coordinator's registry shows that no `trust-disk` was run, so nobody is asked then. Nor is anybody in a new cluster that has had no member.

**Cost.** Each change of a setting takes a round of the lease group more, and `discard` now needs the coordinator too. A repair of an only shard needs the new option after a rebuild, or if that shard had not run 0.11.0, even if its disks lost nothing.

**Limit.** A `keepFor` that finds its time set by a racing caller can return a few milliseconds before that is copied. Recording is on by then; only the length is at stake.

**Tests.** `RepairsTest.withNoCopyOfTheSettingsNothingIsWrittenUntilTheOperatorAcceptsThat` and `aSettingOutlivesTheOnlyShardAsSoonAsItIsAcknowledged` each failed without their part of the fix. The program no longer passes by a warning.
