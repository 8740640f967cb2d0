# A member waited up to 80 s for a slow primary that had vanished

**Found by** a model-run test of the fixes of overload, as `FailoverOfSlowPrimaryWaitsLong`. It was never released.

**How it showed.** A put was cancelled twice, the primary vanished, and the standby was promoted. That member wrote nothing for 18 s, and the others went on after 2.4 s.

**Cause.** The [doubled patience](slow-commit-cancelled.md) was the socket's timeout too, and of a member's two connections commits get one.

**Fix.** `Lookout` aborts a statement with extra time once its process is admitted to another server, or to another run of the same one. The heartbeat usually finds that. But long statements can take every connection, so after 5 s without any answer one more is opened for a single call.

**What lost.** Keeping a connection free cannot work with `connections(1)`. TCP's keepalives see only as far as a pooler, and a `DataSource` does not let us set them.

**Test.** `PatienceTest.aLongTryEndsWhenItsServerIsReplaced`, with one connection and with two. In the program the member now writes after 2.4 s.

**Cost.** That connection. If the database or the pool refuses it and all others are taken, the try is waited out. So is one whose connection alone is lost without a word.
