# An id from history was denied, and ran again

**Found by** a model-run test of the core: `RecordedRequestRunsTwice`. `outcomeOf` said `NOT_SO_FAR` of a deposit that history showed, and the guide's retry paid it again.

**Cause.** The receipt of one of the library's ids is dropped once its caller has the answer. That was sound while only `OutcomeUnknownException` gave such ids out, since then the receipt stays.
Since 0.9.0 history and feeds show them all, and a missing receipt still counted as proof.

**Fix.** Only an applied write has a record. So an id is marked as it leaves one (`RecordedIds`), and the mark stands in for the receipt on that record's key: `outcomeOf` and `request` say that it was applied, and a call under it
throws `IllegalArgumentException`. That covers the records of earlier releases, and owners that run one. `equals` ignores the mark, so a program that looks for an unknown call's id in history still finds it.
The mark is the end of the id's text, where 0.9.1's `parse` fails on it. As a name in front, 0.9.1 would have dropped it and run the call.

| Other option | Why not |
|---|---|
| Archive the receipt of every recorded write | It adds an archived receipt to each write of a table with history, and covers neither old records nor old owners. Not built or measured |
| Trust no missing receipt of the library's ids | No retry after an unknown outcome could ever run |
| Mark the exception's ids instead, and trust only those | During a roll, a call that ended as unknown at 0.9.1 could not be retried through a new instance |
| Search the key's history for the id | Feeds cannot be searched by key, and need no history |

**The first fix lost writes.** Its mark named no key, and a call under it heard `AlreadyAppliedException`, which counts as a success. A model-run test of the fix had a consumer pay tax into another key under each event's id (`ItemsIdSkipsWriteToOtherKey`).
That is sound, and worked on 0.9.1, but now 0 of 50 gold arrived. So the mark has a digest of its key, and on that key the answer is no success, since nothing can tell a retry from another request there.
An event does not name its transaction's other keys, so for another key `outcomeOf` says `UNKNOWN` where it finds no receipt.

**Cost.** None in speed or in stored formats. The text of these ids has changed.

**What is left.** An id that a process of 0.9.x has copied out of a record has no mark, and nothing stored tells it from the id of a call that never ran. It is too old after 24 hours.

**Tests.** `HistoryTest.theLibrarysIdFromARecordIsAppliedAndDoesNotRunAgain` and `FeedTest.theLibrarysIdFromAnItemDoesNotRunAgain` failed without the fix. `theLibrarysIdFromARecordRunsOnceOnAnotherKey` is for the second.
