# A statement_timeout stopped the store, or kept an index from being built

Found by a model-run test of PostgreSQL. In `ShortStatementTimeout`, under 250 ms, the store never answered again after a restart. The same test had suspected the index `receipts_name`, without which a retry with a rounded time runs twice. `TimeoutsTest` showed that.

**Cause.** A server that is new to the data slept 300 ms inside the first call, which was cancelled each time. And an index is built in one statement, under the user's timeouts.

**Fix.** The process now waits those 300 ms itself during admission, and then records the server. An index is built on a connection with no timeouts, which is discarded afterwards. Behind a pooler that setting would pass to other clients, so there the timeout stays, and the log gives the statement to run by hand.

**Cost.** None.

**Test.** `TimeoutsTest`. Without the fix its three cases ran into the test's time limit.
