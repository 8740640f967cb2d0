# Latencies, outcomes, the dashboard and the alerts

## The problem

`Stats` said that calls had failed, but not on which table or in which command, and said nothing of how long they took. That showed when
the library was tried from its docs alone, as an operator would. The core must not depend on a metrics library, and a read from the heap, at about 110 ns, has no room for a timer.

## Where to record

Only the last option was built; the others fell on the reasons given.

| Option | Outcome |
|---|---|
| Histograms in the core, shown through `Stats` | Every member would pay. Micrometer cannot take a finished histogram, so the binder would imitate one with gauges |
| A wrapper around `Leasehold`, `Table` and `AsyncTable`, in the binder's jar | No line in the core, but every method written again. It cannot tell a read from the heap from another without timing it, and `bindTo` could not add it to tables that are already open |
| A listener where the engine answers a call | One place, and it sees `putAll`. But a blocking call is answered inside the engine's turn, where no unknown code may run |
| **A listener where the caller gets its answer** | A blocking call reports on its own thread, and an asynchronous one just before its future completes. One interface and one method in the API, and 113 lines more in the core |

Reads from the heap return before a call exists, so their code did not change. With no listener a call carries three more references for its names, and asks whether a list is empty.
`putAll` is left out: it retries its own writes, so their outcomes are not the caller's, and the whole can take minutes.

A listener that throws is removed. To let the exception out would make a committed write look failed, and to log each would write a line for every call.

## Labels

A histogram for each outcome would be six times 17 series for each table, call and procedure. One histogram beside six counters is 23. The counters all start at zero,
because a rate misses the first step of a series that appears late, and the first unknown outcome is the one to see. The 13 buckets are fixed so that members can be summed.
Micrometer's own percentile buckets are several times as many.

Names of tables and procedures can be made at run time, so a member keeps 100 combinations and counts the rest together: about 2,600 series at worst.

## What it costs

JDK 17, on 4 cores of a 32-core virtual machine whose load average was 18 to 24.

A read at the owner, by the `owner` benchmark of `./leasehold lab read`. For the last column its member was bound to a Prometheus registry.

| | Before | No metrics bound | Bound |
|---|---|---|---|
| Three alternating runs as the lab makes them, ns | 138, 198, 154 | 190, 204, 213 | 234, 164, 153 |
| Bytes allocated for a read | 0.02 or less | the same | the same |
| Ten alternating JVMs of 15 × 200 ms: the median of their medians, ns | 173 | 136 | 134 |
| The same: the median of their best iterations, ns | 108 | 109 | 110 |

The first row's errors are 30 to 90 ns, so it settles nothing, and the shorter turns were run for that reason. One bound JVM's output was mixed with a log line and is left out.

Recording one call in a Prometheus registry, in a bare loop, three runs: 109 to 130 ns and 24 B on one thread. Four threads that do nothing else, on the same histogram, take 390 to 780 ns each.
What that does to a whole cluster's highest rate was not measured.

The first timed write took 18 to 22 ms, since the first histogram loads classes. For an asynchronous call that would have held the engine's thread. So binding now makes one histogram,
and the first write takes 3 to 4 ms, against about 2 for the first of any later kind.

## Checking the dashboard and the alerts

| Check | Finds |
|---|---|
| `MonitoringTest` scrapes a member, a coordinator, a shard and a gateway, with TLS | A metric, label or label's value that nothing exports |
| `deploy/monitoring/check` has `promtool` run one story for each of the 17 alerts, and parse the 38 queries | An alert that fires on something harmless, or never |
| Once, by hand: Prometheus 2.42 on four servers from the archive and two instances of the example, at 1,000 calls a second | Below |

No alert was pending while that cluster was healthy. Every query gave data but the gateways' three, of which it had none, and a count of members without a lease, which was empty in place of zero and was rewritten.
Then two of the shard's three replicas were killed. Within four minutes `StoreStalled` and `GroupWithoutLeader` fired, and `CallsFailing`, `ServerDown` and `ReplicaNotReady` were pending.
Flight Recorder, started with `jcmd` for 30 s, took 23 samples of Java code in the coordinator and 85 in a shard's replica, and about 1,470 of native code in each.

Grafana was not at hand, so the dashboard's layout has never been seen. conda-forge's `prometheus` has no `promtool`; Debian's has.

`CallsFailing` was first written on `Stats`'s counters. Those count the refusals that `putAll` retries, so a healthy import could have paged somebody. It uses the outcomes instead.

## The example's auction

A bid that repays the last leader must read that player's name first, so its retry can name other keys, and a request id belongs to the keys of its call. The auction therefore
notes what it owes, and players collect. Its test first failed because two players both called their bid `bid`: they share the auction's key, so the second was told that the id had been used. The guide now warns of both.
