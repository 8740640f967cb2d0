# Snapshots get a storage of their own

Five bugs and two leads lay in JRaft 1.4.1's `LocalSnapshotStorage` and its copier. I read their source for each step of a snapshot's life.

| Step | JRaft | Now |
|---|---|---|
| The index, term and replicas | No checksum. A flipped length is used to size an array | Repeated in the file `checksums`, and compared |
| The files | Only our own check of their sizes | A CRC-32C of each, but for RocksDB's tables |
| Sending | Unchecked. A read error goes to the follower as EIO, which stops the follower | Checked whole first. Damage stops the leader |
| A copy's sync | Its failure is swallowed | Stops the follower |
| A copy's rename | Its failure is swallowed, and the old snapshot is opened in its place | Stops the follower |
| A copy's content | Replaces the follower's snapshot before anything has read it | Checked whole first. A bad copy is dropped |

## Options

| Option | Verdict |
|---|---|
| Check more in `onSnapshotLoad`, and keep JRaft's storage | Too late: the follower's own snapshot is deleted by then, and only the first sync after a failed write reports it |
| Subclass JRaft's storage | Its reference counts and its copier's streams are private |
| A storage of our own, with the same folders and messages | Chosen. Replicas of different releases copy each other's snapshots, and an earlier release opens the new ones |

**Tables** go by their own blocks' checksums, through `SstFileReader.verifyChecksum`. A checksum of the whole file would mean reading the shard at each snapshot, would
vouch for whatever had rotted before it was taken, and would be missing from an old leader's snapshot. Tables are still not read whole at a start: each block is checked when it is read.

**When the leader checks.** My first plan was before it tells a follower to copy. But JRaft tells a dead follower so again and again. It would then read the shard without
end, or go by a check from before the rot. So it checks when the follower asks for the first piece, and answers "try again" meanwhile, which JRaft's copier also obeys.

**A damaged leader hands over before it stops.** The follower that needs the snapshot cannot vote yet. Had the leader simply exited, a group of three would have had no leader until an operator came.

I checked the formats on real servers, once with 0.4.0 and once with 0.6.0: a new follower copied an old leader's snapshot, an old follower a new leader's, and a new server went back to
the old release. Each then led, and had every value.

## What it costs

A copy starts only once the leader has read the whole snapshot, and ends once the follower has read it again. A coordinator's snapshot is read once more when it is taken and at a start.
None of this was measured.

## Left

A snapshot of an earlier release has no `checksums` until the replica takes its next, within 30 minutes. Until then its term is compared with the log's and the vote's, and its list of
replicas is not checked. A shard's files are checked by their own checksums before they are sent. A coordinator's are checked only as they are loaded.
