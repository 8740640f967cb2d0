# A function that hangs on one key stops one member after another (open)

A model-run test of the core found it, with `BadCommandStopsFleet`. Three new requests for one key left three members unable to write any key. A later one showed the same of a transfer, with `BadTradeStopsFleet`.

## Cause

Only a retry runs on the side thread. The key's next owner knows nothing of the hang, and runs each new request on its engine's thread.

## The fix that was undone

A hung member's lease keeper sent the key to the coordinators, which passed it on with each lease. For ten minutes all members ran that key's code on the side thread. Once two runs of one function had hung there on one key, further ones were refused.
That mended `BadCommandStopsFleet`, but a model-run test of the change found three faults:

| Program | What it showed | Why |
|---|---|---|
| `OneStallStarvesUpdates` | After one command had taken 6 s and returned, 54% of 1,000 updates a second on its key failed | A lambda that runs aside ends its chain, so each needed a commit of its own. Nothing withdrew the warning |
| `OneBadWalletBlocksGuild` | Two hung transfers of one player stopped that transfer for the whole guild, on a member that said it was live | Hangs were counted by the first key, which need not be at fault |
| `BadTradeStopsFleet` | A transfer still stopped a member for each request | The warning named only the key at which it ran |

The first two were new, and the first needs only a passing stall. The old bug needs a function that never returns, which the promises exclude. So the fix was undone, and the first two programs pass and were not kept.

A second try would have to withdraw the warning when the function returns, run a whole chain of lambdas aside, and name all of a transaction's keys.

| Other option | Why not |
|---|---|
| Run all functions off the engine's thread | Two wake-ups for each write |
| Run a procedure aside until it has proved itself | A function that hangs on one key's value has long proved itself on others |
| Give the engine a new thread | The hung one holds the loop's lock, and may be in the middle of a socket's buffer, or be a caller's thread |
| Warn of the procedure, on all keys | One starved member could send the fleet's busiest command through one thread each. Lambdas have no name |

These were weighed and not built.
