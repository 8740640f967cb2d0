# An owner's first view with a time to live needed the coordinator

A model-run test of the core found it, with `FirstExpiringViewNeedsCoordinator`. Expiry was in use and the coordinator was down. An owner could write its key, but not through a new `expiringAfter` view, and the error blamed an upgrade.

## Cause

A member learned that the cluster allows expiry only by asking, and asked only once it had such a view.

## Fix

Once expiry is allowed, the lease group's leader sends `ExpiryInUse` with each lease and renewal, and the member's `Lease` keeps that. Asking at the start would not do: to ask is to allow expiry for good, which shuts older members out.

## Cost

A message with no fields beside each renewal, at level 0.7.1. A cluster's very first use of expiry still needs the coordinator.

## Test

`ExpiryScenarioTest.anOwnersFirstViewWritesWhileTheCoordinatorIsAway`, which failed before.
