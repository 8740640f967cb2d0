# A gateway of 0.8.0 said that a table keeps no history

A member asks an old server for a plain read in place of a history, and takes any answer to mean "none". That is sound only if no old gateway answers once a table keeps its history.
The database refused their recorded calls from then on. But a quick read is not recorded, and went on for 200 ms after the last call that was.

| Option | |
|---|---|
| Have `keepFor` wait 200 ms | A time in place of a fact |
| Send a scan in place of the read | Mends one question, and leaves the trap for the next |
| **The quick read that 0.8.0 calls checks the format in its own snapshot** | An old process then gets no answer of any kind. Newer ones call `read_old_4`, and pay nothing |

`HistoryTest.aProcessOf080GetsNoQuickReadOnceATableKeepsHistory` failed before that.
