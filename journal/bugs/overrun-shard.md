# An overrun shard never recovered

**Found by** the simulation, while [a cold fleet was traced](../overload/cold-fleet-traced.md#what-else-showed). It is J19.

**How it showed.** Two shards' replicas share one core that carries 250 requests a second, and 24 members offer 600 reads. The leaders' turns grew to 1, 3, 11, 21 and 63 s.
A minute after the load had fallen to 50 a second, nearly every call still failed.

**Causes.** Counting the messages of each second showed three open loops.

| Cause | Fix |
|---|---|
| A request that its caller gave up freed its place, though the leader still had it. All 600 were sent each second to a leader that said nothing | It keeps its place in the `Window` until its answer comes, or one to something later |
| Answers that came too late told nobody of their queue | `Overrun` hears them. From a queue of 1 s it cuts the requests that may be out, down to 2, and the first answer with no queue lifts that. A timeout meanwhile narrows the call's lane |
| The search for another leader took 0.8 of the core. That is why the earlier cure, which only stopped the requests, left the leader silent | An overrun leader's group is probed after twice its queue, and at least every 4 s |

With those, the calls that the window held went stale in their line, and commits waited behind reads: `ColdReadsStarveCommits` answered 94 writes where it had answered 382.
So reads take turns with other calls, and the newest goes first once they have waited for 500 ms (`HeldCalls`). It then answered 431. Each figure is one run.

**Result.** After 15 to 20 s, in which the first burst is worked off, about 200 reads a second are answered. All succeed within 4 s of the load's fall. Writes take up to 20 s.
With 60 members the first burst and its probes cost 70 to 95 s, since nothing is known before the first late answer.

**What failed.** Sending nothing to a leader that had been mute for a second. It cannot be told from a distant store, each call that timed out let the next one through, and the probes went on.

**Tests.** `OverrunShardTest`, and three cases of `RpcTest`. It was not tried on separate processes.

**Cost.** If a leader or a gateway falls silent just after it has reported a queue of a second, its successor is found up to 4 s later. A closed connection still starts the search at once. The lease group is exempt.
