# Declined leases counted towards the limit of members

**Found by** a model-run reading of [the rule that declines them](cut-off-member-keeps-gateways.md). It was not shown on separate processes.

**Cause.** A member that waits for the database to accept an empty coordinator joins twice a second, and each lease that it declined ran for 3 s. So 1,700 such members would fill the limit of 10,000, and
could keep out a new member that would have reached the database. Each also counted as an expiry.

**Fix.** The member gives a declined lease back at once. Joining again with the same nonce would not do: the coordinator counts that lease from the first try, and the member would count it from the last.

**Cost.** The leave is a log entry, in place of those for the silence and the expiry.

**Test.** `GatewayRejoinTest.aLeaseThatIsDeclinedIsGivenBack`.
