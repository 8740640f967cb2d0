# What a test of 0.12.0's calls found

A model that did not write the code tested the protocol between members with real processes, on four shared cores, with one coordinator and one shard of one server.
It found one regression, which is fixed: [a cut between callers stalled their relays](../bugs/relay-across-a-cut.md).

## What held

- **Writes under faults.** Five members appended unique tokens to hot keys by lambdas (some slow, refusing or throwing), commands, transfers and retries, a third of them with ids. Some ids were sent by several members at once.
  Members were killed, closed, paused and cut off from the store, from all others or in pairs, and the shard was paused. Two of three runs were overloaded, one with a `maxInFlight` of 128.
  Of 1.06 million calls, over half were refused. No write was lost, applied twice, half applied, out of its thread's order, or applied after "not applied". No result was stale.
- **Watches.** In those runs 783 watches showed only committed states, in order, and ended at the newest. With values of 1.5 MB, none lagged an acknowledged write by a second when the owner was killed, frozen or cut off, or the coordinator was frozen.
- **Bursts.** Nothing was refused of 20,000 commands, 10,000 lambdas or 3,000 transfers on one key, of 10,000 new keys or cold reads, or of a steady 20,000 calls in flight.
  The same held through pauses of the shard of 1.4 s, and while it ran for only 30 ms in every 330.
- **After the fix,** one more run under faults (86,000 calls) and 300 fresh seeds of the simulation, from 7731001, found nothing.
- **`slow-calls` and `hot-keys --by`** named a slow command and a slow lambda, and refused bad options clearly. `CallListener.slow` got all 394 slow calls, and their phases added up.
  Where threads had long asynchronous backlogs, over 80% of the time went to `earlier-write`, which does not name the cause.

## Not tried

The machine's kernel has no `netem`, so no run had a delay on the network. Also untried: PostgreSQL, several shards, elections, and relays against 0.11.1 under an even lack of CPU.
