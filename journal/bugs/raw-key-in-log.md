# A player's key reached the log with its control characters

**Found by** a model-run test of limits: `CommandLogsRawKey`. When the store stalled during an `import`, a warning put a key's escape sequence and line break on the terminal. Services' logs had them too.

**Cause.** Only the commands' own output was escaped.

**Fix.** `Logs` escapes every line of a member, on the log's thread, by the rule that the commands use (`VisibleText`). An exception is passed on as it is if its trace is safe to print, and otherwise as escaped, indented lines.

**Cost.** An exception whose message has several lines reaches the service's logger as text.

**Test.** `LogsTest.aPlayersTextForgesNoLineAndMovesNoCursor` failed without the fix.
