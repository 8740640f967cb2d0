# A new partition stopped coordinators that are listed by IPv6 literals

**Found by** a model-run test of the servers, with `AddedPartitionStopsIpv6Coordinators`. With servers listed as `[::1]:7400`, `set-partitions 3` made the coordinators exit, and again at each start, since the change is logged. No data was lost.

**Cause.** A partition with no port of its own has a host such as `directory-2@::1`. That has a colon, so it went to JRaft in brackets, and JRaft's `Utils.parsePeerId` demands an IPv6 address there.

**Fix.** `Peers` writes the colons of such a host as `~`, which no address may hold, and so needs no brackets. Every other name is as before. The old form could never be read back. A group of one asks for no votes and so did store it, as a test of the fix showed. It cannot start again on any release, and needs a rebuild.

**Cost.** None.

**Test.** `PeersTest.jraftReadsBackEveryReplicasName`, whose two IPv6 cases failed without the fix. The program then passed three times, and its control once.
