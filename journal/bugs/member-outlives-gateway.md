# A member that outlived its gateway could not notice a lost write

Found by a model-run test of PostgreSQL, as a lead from reading the code. I showed it on separate processes, with a program of my own, `MemberOutlivesGateway`: a `put` of 1000 returned, the gateway died before its next mark, and an asynchronous standby was promoted. A new member read 100, though the first still ran. A model-run test of the clients showed the same in `LossUnseenByLivingWriter`.

**Cause.** Only the process that calls the database knew which calls it must have, until the next mark up to a second later.

**Fix.** A gateway's verdict now carries a witness: the newest calls that it has been answered. Every 400 ms the member shows its newest witness to whichever gateway serves, until one says that a mark covers it. That gateway looks for those calls from then on, and halts a database that lacks them. A witness of another lineage is ignored, so a restore can be accepted. Comparing a key's version would have needed no new verdict, but another write can hide the loss, and it cannot tell a restore. As for a direct member, the loss is noticed and not prevented, and others can read the older data for a moment first.

**Cost.** A verdict through a gateway grows by about 25 bytes, and 10 to 12 for each call that was under way beside another. A member that writes makes 2.5 small requests a second, and each gateway that gets them renews the mark every second. Both ends must be of 0.7.0.

**Test.** `WitnessTest`. Without the fix the database was never halted.
