# A copy kept the grant of `adopt`, and old leases could outlast it

Both were leads of a model-run test of identity (J7 and J8). Each showed in a test, and neither was tried on separate processes.

- A copy made between `adopt` and the first call kept the grant, and a second rebuild of the same generation served it. The grant now names the server, which differs in every copy.
  The price is a second `adopt` if the server restarts in between. `OneCoordinatorTest.aCopyThatIsMadeAfterAdoptDoesNotHaveItsGrant` fails without the fix.
- A rebuilt coordinator waited out earlier leases at its start. But until the adoption the database vouches for the old folders, which may run again meanwhile.
  The leader now waits for 3.6 s more from the first request for an anchor, which a process sends only after the database has taken the new coordinator.
  `AnchorPartTest.aRebuiltCoordinatorWaitsOutTheLeasesThatRanWhenItsDatabaseWasAdopted` fails without the fix.

J40 loses nothing. In `CascadedReplicaVouchesForStandby2` the listed asynchronous replica has the deposit and serves it, and the unlisted synchronous standby is refused.
Each answer is on two of the URL's servers, so the runbook was wrong about which to promote, and is corrected. Asking the primary which standby is synchronous would need a privilege.
