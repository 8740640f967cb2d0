# A restarted gateway could not tell `begin` that the cluster had run

**Found by** reading, as the limit of [the first fix](begin-ignored-gateways.md). After the loss of the coordinators' volumes and a restart of every gateway, `begin --without-ticket` printed `Done`. The database then refused that coordinator, so nothing was lost, but no call worked.

**Cause.** A gateway answered from its memory, and opened its database only once it had a coordinator.

**Fix.** It first reads which generation the database has served (`Store.Provider.servedGeneration`). Until it has, it does not say that the cluster is new.

**Cost.** One more connection at a gateway's start. A first `begin --without-ticket` waits for the database too. A cluster with only direct members has nobody to ask.

**Test.** `BeginAgainTest` failed without the fix.
