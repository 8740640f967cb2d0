# Four safety rules had no test, and a simulation could pass unchecked

**Found by** a model-run reading of the journal (X81, X84). These are faults of the checks; the product was right.

**Rules that stood by argument.** Each now has a scenario, which failed when the rule was taken out.

| Rule | Test | Why no seed met it |
|---|---|---|
| A closing owner waits for its copies | `CopiesTest.aClosingOwnerWaitsForItsLastCopy` | The 250 ms in which it hands keys over outlast a copy's 200. The reader must be cut off just as they end |
| A reader that may have lost its copy is waited for | `CopiesTest.aReaderWhoseRenewalWasRefusedIsStillWaitedFor` | The link must fail in one direction, so that renewals arrive and their answers do not |
| A write that ends early keeps its place | `OrderScenarioTest.aWriteWhoseSecondCopyIsRejectedIsNotPassedWhileItsFirstMayRun` | It needs a late copy and a rejection of the next. The test sends that rejection itself |
| A waiting transaction lets go of an ended loan | `SharedLoansTest.aTransferThatWaitedForItsThreadsEarlierWriteDoesNotRunOnAnEndedLoan` | The loan must be used by another thread and then grow old, while its holder waits for its own thread's earlier transfer |

A first scenario for the last rule delayed the earlier write on its way to the owner. That passed without the rule: the owner turns the later one away at once, with its loan.

**Searches that give up.** A seed passed if the search for a serial order gave up, however many did. A run now fails if more than two and one in 50 do. With expiry, 4 to 13 in 1,000 have; without, under 1.
`SimulationTest.aRunFailsIfManyOfItsHistoriesWentUnchecked` checks the bound.
