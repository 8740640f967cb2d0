# The manual's rollback left a consumer's table out

**Found by** a model-run test of the clients. A game and a shop kept one class in two tables, and only the game had set an added field. The manual said to retire it in each table "where it is not held", which left out the shop's. The shop's old build then read one earlier event, and refused its writes.

**Cause.** The steps were wrong. A member passes over an event's field only if a table that it has opened has retired it. A field that is only held may be in use elsewhere, so a hold cannot count as that.

**Fix.** The manual says to retire the field in every table, and last in those where it is still held. In that order no consumer passes over a field that writes can still set. No code changed, so the steps serve 0.11.0 too.

**Test.** `HeldTableStopsRolledBackConsumer` takes the new steps, and then brings the field back. With `former` it takes the old ones, and fails.

**Cost.** One more scan of each such table.
