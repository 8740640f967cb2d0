# `put --if-version` overwrote newer writes

**Found by** a model-run test of the servers and tools (`IfVersionOverwritesNewerWrites`). While the command ran, the game paid a player and she spent it all. The command then wrote over the later version, so she was paid twice.

**Cause.** It checked the version on an earlier read, and its write compared only the bytes.

**Fix.** `put` and `delete` with `--if-version` now use the write of `History.restore`, whose owner compares the version. `--if-absent` uses `putIfAbsent`. The commands' own conditional write is deleted.

**Cost.** History and feeds show such a repair as `RESTORE`, where they showed `UPDATE`.

**Test.** `OperatorsValuesTest.ifVersionSeesWritesThatLeaveTheSameBytes`.
