# Large writes on a slow link cost elections

**Found by** reading, when [the Raft library](../replication/raft-library.md#still-open) was chosen.

In `LargeWritesCostElection` a shard's servers share 300 Mbit/s. Transactions of 15 MiB, one at a time, brought four new terms in about 10 s. Transactions of 240 KiB brought none.

**Cause.** We had written that a heartbeat waits on its connection behind the entries, and that the cure was a second connection or entries in pieces. But the transport already sends a large message in pieces,
and lets small ones pass. A heartbeat waits only behind the kernel's socket buffer. JRaft's own log showed the rest: it gives a heartbeat 300 ms, heartbeats timed out all through each transaction, and their late answers were dropped.

| Option | Verdict |
|---|---|
| A second connection | It avoids the socket's queue but not the network's, and adds a way to fail. Not built |
| A longer timeout for heartbeats | JRaft sends the next only after the answer, so followers would hear fewer. Not built |
| Count late answers, and an entry's moving bytes, as being heard ([contacts.patch](../attempts/contacts.patch), which also has `Precedence`'s wiring) | No election in three runs. But it had no bound: a model-run test slowed only the leader to 4 Mbit/s, and its trickling queue kept the others from electing anyone for over two minutes. Deleted |
| **A round of over 256 KiB makes the group busy** | Its leader then waits 2 s for answers, as a busy group's did already. Followers are unchanged |

**After.** The program showed 2 elections in the run before the change, and none in three runs after it. `LargeRoundTest` has the rule.
A link so slow that a follower hears no heartbeat for 600 ms still costs an election, since it cannot be told from a leader that should go.
