# A late order from before a rebuild started a move beside the new coordinator's change

**Found by** a model's reading of the moves. It was listed as a known issue without a program. It has been shown on the scripted network of `TestShards`, and not on separate processes.

**How it showed.** The old coordinator's order to move a range reaches its source only after the rebuilt coordinator has been told that no move is under way. The target adopts the range, which makes map 1.
The new coordinator makes another map 1, by a change of its own. The sealed source hears of that one first, takes it for proof that its move has failed, and serves the range again.
It confirmed a write, while the target answered that the key was absent. So this could lose data.

**Cause.** Only one change may be made from each version of the map. The coordinator's log ensures that, but a rebuild empties the log, and an order does not say which coordinator gave it.

**Fix.** The source's leader starts a move only once the order's sender has confirmed it, by the question with which commands ask for progress. That is answered after a quorum has confirmed the leader,
so a coordinator that is gone confirms nothing. A survey that orders no move cancels the question, so a confirmation cannot be late either. Every release since 0.4.0 answers it.

| Other ways, by reasoning | Why not |
|---|---|
| Put the generation into the order | It needs a new level, and coordinators that come back empty keep their generation. |
| Obey only the second order in a row | Two can be late together. |
| Have a new coordinator raise the map's version first | That step forks the map in the same way. |

**Cost.** One round trip to the coordinator for each move.

**What is left.** A source whose leader runs an earlier release obeys at once. An old coordinator that still runs confirms its own orders, which is why a rebuild begins by stopping it.

**Tests.** `MoveTest.aLateOrderOfTheCoordinatorBeforeARebuildLosesNoWrite`, which without the fix finds the key served twice, and `itsLateConfirmationLosesNoneEither`.
