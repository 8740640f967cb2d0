# After an administrator's upgrade, the owner's gateways did not start

Found by a model-run test of PostgreSQL. In `UpgradeByAdminStopsOwnersGateway` every start under the role that owns the schema exited with `must be owner of function load_4`.

**Cause.** New tables were given to the owner of `leasehold.rows`, but new routines stayed the administrator's. The owner's process then had to replace one.

**Fix.** Each installation ends by giving all routines to that owner. A database that an administrator upgraded to 0.12.0 needs that role once more, for the first process of 0.13.0.

**Cost.** None.

**Test.** `UpgradeTest.whatAnAdministratorHasAddedBelongsToTheOwnerOfTheRows` fails on 0.12.0.
