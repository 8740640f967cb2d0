# Silent connections made a TLS server exit

**Found by** a model-run test under stress, with `SilentCallersStopServer`. A stray client with no certificate held 4,500 connections to a server that may open 4,096 files. The server
could not open a file of its own, and exited.

**Cause.** Every connection was accepted, and had five seconds to greet. Nothing bounded their number. The port of `--http` had no bound either.

**Fix.** `Lobby` holds at most 1,024 connections that have not greeted, for the whole process. When it is full, the oldest that has been silent for 0.5 s gives way, and otherwise accepting pauses.

| Option | Verdict |
|---|---|
| Only pause | Silent callers would keep members out for 5 s in every 1,024 |
| Drop the oldest, whatever it has sent | A thousand members that shake hands with a new leader would drop each other just before they finish |
| A share of the limit on files | The JDK gives that only through `jdk.management`, and it can be lowered while the process runs |

The JDK's HTTP server now takes 256 connections, and gives a request 5 s to arrive.

**Left.** A stranger who keeps starting handshakes can delay new connections, and one who keeps the HTTP port full can fail health checks. Neither stops a server by itself, but a failed liveness probe restarts one, so that port belongs behind a network policy.

**Cost.** One more poll for each accepted connection.

**Test.** `StrangersTest`, and `MonitorTest.silentCallersCannotUseUpTheServersFiles`. Both failed before the fix.
