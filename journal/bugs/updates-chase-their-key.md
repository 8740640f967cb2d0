# Two updates with ids chase their key under ALWAYS_MOVE

**Found by** a model-run test of the core, on 0.11.0, as `UpdatesChaseTheirKey`. **Open.**

**How it showed.** Two members each made one `update` with a request id on one key, on PostgreSQL, with no fault and idle cores. Up to a seventh timed out as not applied. With no ids, or under the default policy, none did.

**Cause,** from reading alone. Each reservation by the other member makes it the heir. `Dispatcher.isDue` holds the move while a look-up or a result is awaited, but not once the result is back at the head of the queue. The move voids that result, and the two change roles.
