# Large writes on a slow link cost elections

**Found by** reading, when [the Raft library](../raft-library.md#still-open) was chosen.

In `LargeWritesCostElection` a shard's servers share 300 Mbit/s. Transactions of 15 MiB, one at a time, brought four new terms in about 10 s. Transactions of 240 KiB brought none.

**Cause.** We had written that a heartbeat waits on its connection behind the entries, and that the cure was a second connection or entries in pieces. But the transport already sends a large message in pieces,
and lets small ones pass. A heartbeat waits only behind the kernel's socket buffer. JRaft's own log showed the rest: it gives a heartbeat 300 ms, heartbeats timed out all through each transaction, and their late answers were dropped.

| Option | Verdict |
|---|---|
| A second connection | It avoids the socket's queue but not the network's, and adds a way to fail. Not built |
| A longer timeout for heartbeats | JRaft sends the next only after the answer, so followers would hear fewer. Not built |
| **Count what is heard** (`Contacts`) | A leader stays while a majority's answers arrive, however late, or their sockets take its bytes. A follower does not stand while part of an entry has arrived in the last 600 ms |

It is progress that counts, and not a half-read message, so a leader that freezes in mid-entry is missed as soon as before. The read lease goes by when a message was sent, as it did.

**After.** The program showed 2 elections in the run before the change, and none in three runs after it. `ContactsTest` has the rule; only the program, which is in the history, ran it on a slow link.
