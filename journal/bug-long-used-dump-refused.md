# A database that once came from a dump is refused

**Open.** Found by a model-run test of the fixes to PostgreSQL. It had no receipts, and its server had just restarted. The advice to restore it again would lose its later writes. It is new in 0.7.1.

**Cause.** The check of old dumps sees only whether the database has been used since its server started.

**A way, not tried.** Look for writes since the restore, and change the advice.

**Test.** The program `LongUsedDumpIsRefusedAtUpgrade`, which is expected to fail.
