# A fleet's large saves killed a shard

**Found by** a model-run test under stress, with `FleetSavesKillShard`. 900 members each put 4 MiB at the same moment, and the shard's leader ran out of its 2 GiB of heap.

**Cause.** Each connection's half-read message was bounded, at 64 MiB, and nothing bounded their sum. All connections are read in turn, so all 900 messages were nearly whole before the first was.
Gateways and owners use the same code. Two queues behind it were bounded only by count too: the calls held during an election or a hand-over (`Reception`), and those held while a range is sealed (`Handovers`).

**Fix.** `Intake` counts the half-read bytes of a node's links. Past a thirty-second of the heap, only the 16 oldest messages are read on, and past twice that only the oldest, which can always finish.
So a node holds at most a sixteenth of its heap, one message, and about 32 KiB for each link. The two queues hold 64 MiB each, and answer "busy" beyond that.

- A link that holds under 16 KiB is always read. Raft and lease renewals have connections of their own, so neither waits behind a save.
- A link that is not being read gets a pong every 250 ms, or its sender would take it for dead. Every release ignores a pong that it did not ask for.
- A sender that makes no progress goes to the end of the line, if there is room for that, and is disconnected after 3 s. This happens only while others wait.

| Option | Verdict |
|---|---|
| Drop a message that finds no room | Its sender learns of that only by guessing, and all 900 go on filling the link with bytes that are thrown away |
| The sender asks before it sends | It would let that sender's small messages pass. It costs a round trip and a new frame, and older senders would need this fix all the same |
| Stop reading all but the oldest | One sender's speed would be the server's |

With only the bound the shard lived, and the test's members then ran out of heap instead. They [sent each save again](resends-jam-link.md) while the first copy still waited, and
a message that moved to a new connection took twice its size. Both are fixed too.

**Cost.** While a link waits, so do its sender's later small messages to that process. A caller that waits over 300 ms at an owner takes it for silent, and asks the directory for the key. When 200 members each sent 4 MiB to an owner with 256 MiB of heap, all succeeded, but nearly all of its keys went to the callers.
A first in line that is slow, but sends over 64 KiB a second, keeps its place. A shard that is full still reads a whole request before it answers "busy", so on a shared machine many of the 900 saves
did not end within their 20 s, and were unknown: about two thirds in one run.

**Test.** `HalfReadMessagesTest` sends three times the heap to a JVM of its own. `IntakeTest`, `ReceptionTest` and `HandoversTest.aSealHoldsOnlySoManyBytesOfRequests` have the rules. All failed without the bounds.
