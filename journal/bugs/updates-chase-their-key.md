# Two updates with ids chased their key under ALWAYS_MOVE

**Found by** a model-run test of the core, on 0.11.0, as `UpdatesChaseTheirKey`.

**How it showed.** Two members each made one `update` with a request id on one key, on PostgreSQL, with no fault and idle cores. Up to a seventh timed out as not applied, and 10 of 12 on a busy machine. With no ids, or under the default policy, none did.

**Cause.** Each reservation by the other member makes it the heir. `Dispatcher.isDue` held the move while a look-up or a result was awaited, but not once the result was back at the head of the queue after its look-up. The move voided that result, and the two changed roles.

**Fix.** Such a move also waits for the results at the head of the queue. The other policies are untouched. The program then had no failure in 174 calls.

**Test.** `AlwaysMoveTest.twoUpdatesThatNeedALookUpMoveTheirKeyOnceEach`. In the simulation chance ended each chase before the timeout, after up to 58 moves, so the test counts moves: two calls make at most two.

**Cost.** Under `ALWAYS_MOVE`, a move waits for those results.
