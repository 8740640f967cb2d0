# `begin` did not ask the gateways

**Found by** a model-run test of the servers and their tools, in `BeginIgnoresGateways`. It broke G5.

**How it showed.** A PostgreSQL cluster's coordinator came back empty, while its gateway still ran. `begin --without-ticket` began a second coordinator of generation 1,
under which no call worked. A shard in the gateway's place made it refuse.

**Cause.** The command asked only the servers that have replicas.

**Fix.** It asks each gateway which generation it follows, with the new messages `AskFollowed` and `Followed`, and refuses if that is the file's or a later one.
Without a ticket, a new cluster's `begin` waits for the gateways too.

Asking whether a gateway serves needs no new message, but one that has lost its database answers as one that has never had it.

**Cost.** The gateways must run before a first `begin --without-ticket`.

**What remains.** A gateway of 0.9.1 cannot say. One that has restarted [asks its database](restarted-gateway-and-begin.md).

**Test.** `BeginningTest.emptyCoordinatorsTakeNoFirstOrderWhileAGatewayShowsThatTheClusterHasRun`.
