# Fitting into someone else's service

The problem: Leasehold runs inside a process that it does not control, with that process's libraries, logger and shutdown.
We looked for trouble by building a service outside the reactor, and by running the docs' own commands from a fresh clone.

## Readiness

| Option | Why, or why not |
|---|---|
| A health indicator | Boot's readiness group holds only the readiness state unless each user adds to it, so the default would be wrong |
| Publish an event when the lease comes and goes | A lease that returns during shutdown would publish "accepting" over the shutdown's refusal. It also needs a thread to watch the lease |
| Extend Boot's availability bean, and ask the member when probed | Chosen. It has no state and no thread, and needs no Actuator classes |

Only the third was built. Its price is that no listener hears of a lost lease.

Up to 0.4.0 the answer was the lease alone, so an outage of the coordinator took every instance out of service, although owners could commit and
reads could go to the store. Ignoring the lease would have kept in service an instance that reaches nothing. So a member without a lease now reads one
key, and is ready if the store answers. One that is cut off from the coordinator alone stays in service too, and its writes to unowned keys fail; it
cannot tell that from an outage without asking its peers.

## Updates on Kubernetes

A group's first election needs all replicas, so the pods start in `Parallel`. We had believed that an update still waits for readiness. It waits only
for the pods that it has replaced, and deletes without asking the disruption budget, so it took a third server of five while two were unready.

| Option | Verdict |
|---|---|
| `OrderedReady`, with a first pod that calls itself ready alone | The same lie would be needed after every full restart, and readiness is what makes drains safe |
| `rollingUpdate.maxUnavailable` | Behind a feature gate in the versions that we support |
| **`OnDelete`, and a script that evicts** | Chosen. The budget then decides, for updates as for drains. It is one more step |

`deploy/check` holds two pods unready and sees that none is replaced, on Kubernetes 1.34.

The image's `-Dsun.net.inetaddr.negative.ttl=1` did nothing, since the JDK's `java.security` sets that time and outranks the property. A name that
appeared was found after 10,013 ms with it, and after 1,005 ms with a file of security properties (single runs, JDK 17).

## Shutdown

The member closes in a destroy method, not in a `SmartLifecycle` with a phase below the web server's. Spring
destroys beans after every lifecycle has stopped, and after the beans that depend on them. So a user's last save in
`@PreDestroy` still has its member.

One run of `examples/rolling-deploy/run`, with 8 clients, on 8 cores shared with other builds at a higher priority. The
times show the difference in kind, not the speed.

| Step | Slowest request, retries included | 503 or 504 |
|---|---|---|
| three old instances | 444 ms | 0 |
| each of four replacements by SIGTERM | 504 to 711 ms | 0 |
| SIGKILL | 3,045 ms | 6 |

After 15,213 turns the database matched the clients' books, the new build's field included.

## Dependencies

- The test kit depends on the server module, and so brought JRaft, RocksDB, Bouncy Castle and a second SLF4J provider into
  users' tests. The embedded servers use none of them, so they are excluded. The servers' archive is 110 MB with them.
- Spring Boot's dependency management overrides ours. Boot 4.2 lowers Jackson from 2.23 to 2.21, which works. Boot 3.5
  lowers Netty to 4.1, which does not: all 4 of the example's tests failed. With `netty.version` set, they and the
  starter's 22 tests passed. Shading Netty would remove the trap, but would also take its security updates out of the
  user's hands. We documented the property, and did not build the shaded jar.
- We expected Netty's use of `sun.misc.Unsafe` to cause warnings on JDK 25. `PackagingTest` shows none, on either path.
  Run it on another JDK with `-Djvm=PATH/bin/java`.

## A wrong guess

A test that a procedure bean runs at its owner failed, and we blamed first a move of the key and then Spring's matching of
generic types. Neither was the cause. The test's caller had not registered the command and did not know the key's owner.
Its own host then answers "no such procedure" before any look-up, so the caller runs the code itself. The result is right,
at the cost of one round trip, and callers that register what they call never meet it.
