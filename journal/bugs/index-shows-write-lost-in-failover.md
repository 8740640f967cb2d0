# After a failover, an index held a write that never committed

Found by a model-run test of PostgreSQL. In `IndexShowsWriteLostInFailover`, PgBouncer had connections to both the old primary and the new one. Hundreds of lots were then filed under a price that only the old one ever had.

**Cause.** The value that fills a patch came from a plain query, which any server answered. The old primary had another value under the same version.

**Fix.** That query carries the same guard as a call, and names the server that will get the commit. If either reaches another server, the entries are made again after the new admission. The upgrade's [rebuild](index-read-raw-json.md) replaces any entry that 0.12.0 made in this way.

**Cost.** One more function call in that query.

**Test.** `IndexEntriesTest.theValueThatFillsAPatchComesOnlyFromTheServerThatGetsIt` fails without the guard.
