# A restarted PostgreSQL is taken for a copy

**Open.** Found by a model-run test of the fixes to PostgreSQL. The coordinator was away, the members were killed, and PostgreSQL restarted at another address. Starts were refused until `after_restore()`. It is new in 0.7.1, and kept because the bug that it came with served a copy.

**Cause.** `place()` tells a copy by `inet_server_addr()`.

**A way, not tried.** Find a sign of the same data folder that does not rest on its address.

**Test.** The program `RestartAfterOutageIsCalledACopy`, which is expected to fail.
