# One write that many watch, or one read of many keys, filled a member's heap

**Found by** a model-run test of the HTTP clients. In `WatchersFillHeap` a state of 1 MB went to 1,000 watchers. In `ManyKeysReadFillsHeap` one request read 600 values of 1 MB. Each ended a heap of 512 MB.

**Cause.** An answer or an event was counted only when it was sent. Until then, decoded values and their texts waited in queues with no bound. A read of many keys sized its rounds by the largest value that had been shown so far. A procedure's result always passed.

**Fix.** Each connection has a `Capacity.Room`. The thread that makes large bytes counts them there at once, or drops them. Large values go to four encoders with a queue of four, and beyond that are written by the thread that has them, so they cannot pile up. An event with no room is dropped, and its watch begins anew when its turn comes. Events take at most half of the room, so that requests still pass. A read of many keys goes in rounds of 64, and counts each value as it comes.

| Option for watches | Verdict |
|---|---|
| One watch for all clients of a key | A client that joins could be shown a state that is older than its own write |
| Drop the state, and `get` the key when there is room | If the key then returns to the dropped state, the watch sees no news, and the client stays behind |
| Reserve the largest size before each wait | A quiet key would hold 4 MiB for ever |
| **Drop the state, and watch anew** | Chosen |

**Tests.** Three cases in `ConnectionsTest`, which failed before, and the programs.

**Cost.** A state that finds no room is encoded twice. A read of 1,000 keys takes 16 rounds, where it took one. Clients that read nothing hold up other large events, for 10 s each at most.
