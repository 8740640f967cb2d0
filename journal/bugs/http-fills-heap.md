# One write that many watch, or one read of many keys, filled a member's heap

**Found by** a model-run test of the HTTP clients. In `WatchersFillHeap` a state of 1 MB went to 1,000 watchers. In `ManyKeysReadFillsHeap` one request read 600 values of 1 MB. Each ended a heap of 512 MB.

**Cause.** An answer or an event was counted only when it was sent. Until then, decoded values and their texts waited in queues with no bound. A read of many keys sized its rounds by the largest value that had been shown so far. A procedure's result always passed.

**Fix.** Each connection has a `Capacity.Room`. The thread that makes large bytes counts them there at once, or drops them. Large values go to four encoders with a queue of four, and beyond that are written by the thread that has them, so they cannot pile up. An event with no room is dropped, and its watch begins anew when its turn comes. Events take at most half of the room, so that requests still pass. A read of many keys goes in rounds of 64, and counts each value as it comes.

That passed both programs, and failed a run of all kinds of work at once, now `HttpAtOnceFillsHeap`. A value of 1 MB in 40,000 objects takes 20 MB as a tree. Eight bodies fitted the budget and took 200 MB, and the member's two callback threads did little but write JSON. So work now reserves its likely cost before it starts: eight times its bytes, and 150 bytes for each node. For a read, that is the cost of the table's recent values. It waits in a queue for up to 10 s, holding nothing. At first those reads took every free byte, and none of 12,000 writes passed, so they now leave a share to bodies.

| Option for watches | Verdict |
|---|---|
| One watch for all clients of a key | A client that joins could be shown a state that is older than its own write |
| Drop the state, and `get` the key when there is room | If the key then returns to the dropped state, the watch sees no news, and the client stays behind |
| Reserve the largest size before each wait | A quiet key would hold 4 MiB for ever |
| **Drop the state, and watch anew** | Chosen |

**Tests.** Four cases in `ConnectionsTest`, which failed before, and the programs.

**Cost.** A state that finds no room is read twice. About three reads or bodies of a megabyte of small objects run at once in a heap of up to 1 GiB. A read of 1,000 keys takes 16 rounds, where it took one. Clients that read nothing hold up other large events, for 10 s each at most.
