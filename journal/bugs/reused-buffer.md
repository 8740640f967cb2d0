# In an upgrade, a follower was sent another entry's bytes

**Found by** a model-run test of the servers, with `UpgradeCorruptsFollowerLog`. A follower of 0.5.0 stalled for 4 s and its connections were reset. Once it led,
about a tenth of the acknowledged writes were gone, and `status` was healthy.

**Cause.** Two things had to meet. JRaft takes an append's buffer from a pool, and gives it back when the call ends, as it does after 3 s without an answer. And an
`Outbox` with no connection kept each message, to encode it again if the peer proved older. So an append that had timed out went out with its own index and
term, and the bytes of a later one. The code is the same in every release since 0.4.0. It needs a follower of a lower level than its leader, so an old leader does no harm to a new follower.

**Fix.** Each half is mended by itself, and a check stands behind both.

- A Raft call copies its entries. JRaft's only other pooled buffer never leaves JRaft, and a snapshot's pieces are read into new arrays.
- The outbox encodes each form of a message at once (`Unfitted`), and keeps no message. That covers every other message too, whatever its sender does with its arrays.
- The leader gives each entry a CRC-32C as it appends it. JRaft already carries such a number beside the bytes, and earlier releases ignore it, so it needs no level.
  A follower refuses an append that does not match, and a log refuses to store one. The log's record holds the same number, so a later leader passes on the proposer's.

Two other ways lost. A checksum inside the entry would have missed this very bug, since another entry of the same length brings its own. JRaft's switch for checksums
uses a CRC-64 that takes a byte at a time, checks it again at every read of an entry, and has none for an entry that was read from our log. I measured neither.

**Cost.** One more copy of an entry for each follower, and one more CRC-32C at each replica. A message that waits for a connection is copied once more. Not measured.

**Tests.** Without its fix `LevelsTest.whatWaitedForAConnectionGoesAsItWasWhenSent` failed for each older level, and `RaftMessagesTest` for the reused buffer. With the checks taken
out, `ReplicaGroupTest.aFollowerStoresNoEntryThatDiffersFromWhatWasProposed` and `FileLogTest.anEntryKeepsItsProposersChecksumAndIsNotStoredOnceItDiffers` failed.

**Not done.** Nothing compares the states of a group's replicas, so damage from a past upgrade is not found by itself. The changelog says what to do.
