# A cut between callers stalled their relays

**Found by** a model-run test with real processes. Six members updated one key of a seventh, from four threads each. Three were then cut off from the other three, while all still reached the owner,
as when the link between two zones fails. No release had this bug.

| Updates a second, on four shared cores | Before the cut | During it | Median during it |
|---|---|---|---|
| 0.11.1 | 10,700 | 9,400 | 2 ms |
| With [relays](../calls/lambda-relay.md) | 13,000 | 260 | 127 ms |
| With the fix (six times the first three members' mean) | 10,000 | 9,900 | 1 ms |

Each row is one run on a busy machine, so only the collapse is significant.

**Cause.** A value that is passed across the cut is lost, and the key is held until that turn lapses, 20 ms at least. The owner then lined the same members up again, and learned nothing.

**Fix.** The owner pauses its relays while such lapses take over a sixteenth of its time, judged over a second (`Reservations.countLapse`). Meanwhile it answers each member itself, as 0.11.1 did.
Remembering the pairs or the members that failed was weighed and not built, since each must cost a lapse first, and a large fleet has too many.

**Cost.** One account serves all of an owner's keys, so lapses on one pause the relays of the others. A member that is only late counts too. The effect on a healthy fleet with a real round trip was not measured.

**Test.** `LambdaRelayTest.callersThatCannotReachEachOtherAreServedAboutAsWellAsWithoutRelays` got 132 answers without the fix, and needs over 370. It also checks that relays resume.
