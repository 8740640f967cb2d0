# An interrupted first `cluster up` stayed down

**Found by** `InterruptedClusterUpStaysDown`. Ctrl-C comes after the ticket is spent, and before the first election. No later start had an order to begin.

**Cause.** That is the ticket's design: an operator then runs `begin --without-ticket`. `cluster up` is its own operator, but kept no record that it had not finished.

| Option | Verdict |
|---|---|
| Begin whenever the folders are empty | It is the guess that [the ticket](../replication/beginning.md) replaced. With `--postgres` the data is elsewhere |
| Delete a folder that never came up | A service that was waiting on the port may have written before the command said "up" |
| **A file `never-up`, from before `init` until the coordinators have a leader** | Chosen. While it exists, each start issues the ticket again. Servers that have begun delete a ticket unused, so nothing is overwritten |

`FirstStartTest` failed without the fix.
