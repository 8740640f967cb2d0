# A cut-off member joined retired coordinators, and kept the real ones' gateways

**Found by** a model-run reading of [the database's check](second-coordinator-on-postgres.md). On separate processes, a member was paused while all three coordinators were replaced. The old hosts came back empty, with a
file that listed no gateways. The member joined them and wrote 2, and a member of the real ones went on reading 1.

**Cause.** A coordinator with no mark kept former members waiting only if its own file listed gateways.

**Fix.** A member that uses gateways takes no lease from a coordinator that says it has no mark. Having every coordinator without shards wait would have shut out the members of stores that keep no mark.

**Cost.** After a rebuild with a file that lists no gateways, such members ask twice a second until a gateway has its database. They [give back](declined-joins-hold-leases.md) each lease that they decline.

**Test.** `GatewayRejoinTest`.
