# `migrate` switched while no build had the version

**Found by** a model-run test: `MigrateSwitchesWithNoBuildRunning`.

**How it showed.** The service was stopped as a whole while `migrate` waited for the old build. The command switched in the gap and recorded no fields, so a later build that had reordered an enum read a banned player as an admin.

**Cause.** No member was no obstacle, and nothing added a missing layout later.

**Fix.** The command waits until a running member has the version, and asks for `--one-way` again then. It stores the version's entry with the switch (`Agreement`). A build that finds its version written and not recorded records it before it writes.

**Cost.** Two more questions to the members before a switch.

**Test.** `VersionEntriesTest.aMigrationWaitsWhileNoRunningBuildHasItsVersion`.
