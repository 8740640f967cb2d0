# Small network faults that stopped the main job

## A connection that is dropped silently

A firewall that forgets a connection lets a new one through. A link was given up after about 5 s of silence, and a
lease lasts 3.

| Option | Verdict |
|---|---|
| Give links up after 1 s | A collection or a starved peer would then lose messages, and look like a crash to everyone |
| Two connections for the lease | Doubles the coordinator's sockets, and does nothing for the store's and Raft's links |
| Dial another beside the silent one | Chosen. If the peer was only slow nothing is lost: the old link is retired in the usual way |

A link that has had three writes and no byte back for 250 ms is pinged, and 400 ms later another is dialled, at most
once in 3 s for a peer. The checks are made when writing, since whoever cares is resending or probing, so they need no
timer. By these times a renewal gets through about 0.8 s after it was first sent, with 1.6 s of the lease left.

## A name with several addresses

The JDK's single look-up gave the first address only. All are tried now: the next at once after a refusal, and beside
the last after 200 ms without an answer. That is not enough when an address accepts and is of no use, so each failed
dial also starts the next one further along the list.

## IPv6 literals

JRaft cuts a snapshot's URI at its first colon. The follower hides the colons inside the brackets before JRaft sees the
request, and restores them when JRaft calls that address. Nothing on the wire changes.

## Direct memory

Netty's pool took direct memory for everything that waited to be written, up to 32 MiB for one peer. With a limit of
10 MB the lease's own thread could get no buffer. Giving Netty heap buffers only moves the problem, since it or the JDK
then copies each write into a direct buffer of that size. Waiting messages are on the heap now, and each node passes
all bytes through one direct buffer of 128 KiB. `DirectMemoryTest` sends 64 MiB to eight peers under a limit of 2 MiB.

## Certificates

A watcher thread would have to be stopped, and `Security` has no `close`. So the files are read when a connection needs
the context. Their contents are compared and not their dates, which a copy may keep.

## The callback pool

A `ForkJoinPool` adds a thread for each one that blocks, so 3,000 callbacks with a blocking call made 1,500 threads. A
bound alone deadlocks: once every thread waits for a future, the completions that they need are queued behind them.
A future whose `join` completes it by itself would miss `allOf` and its kind. Instead a callback that is still running
when one of its own calls ends gets one helper thread, and holds its place until the helper is done. The same program
now peaks at 77 threads in its whole JVM, 15 of which were there before.

What is left: 64 callbacks that all wait for a future which some other thread started, and whose completion is queued
behind them, wait until their own timeouts.

## The wrong server at the right name

Two servers came back on each other's addresses while a member's DNS was late. The greeting checked only the cluster, so the member kept a healthy
connection to the wrong one for ever. The greeting already names its sender, so the dialler now compares that with what it dialled. Having the listener
check would spare it a short-lived connection, but needs a new field and would not work with older servers. The exception is the list of coordinators that a
user gives a member, which may be a service's name. Those that turn out to be coordinators' own addresses are checked from the moment that it has joined.
