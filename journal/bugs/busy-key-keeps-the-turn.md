# One key's backlog kept a subscription's turn

**Found by** a model-run test of the last fixes to feeds. It is in 0.10.0 too.

**How it showed.** One key had a backlog of 200 commits of 1,000 events, at 1 ms an event. The other 15 parts got nothing in 24 s.

**Cause.** A part's turn lasted a page, which is bounded in bytes and not in items.

**Fix.** A turn also ends once the range has had a whole call to itself. Its batch stops when the page is a second old, as before, and the others then come first.
A range that only got the last few items of a call keeps its turn, so [slow handlers](slow-handler-starved-parts.md) starve no part.

**Result.** The other parts waited 1.1 s at most, in three runs. The busy key still had 24,000 events in 25 s.

**Cost.** More ranges can be in the middle of a page at once, and each adds up to 3 KB to the consumer's key.

**Test.** `BusyKeyKeepsTheTurn`, and `ReadAheadTest.aPageOfManyCallsLetsTheOtherPartsTakeTheirTurns`.

**What is left.** A batch that begins with `missed` is not stopped, or the handler would scan again at each turn. So the first page after a gap still keeps the others waiting. `ReadAheadTest.aPageOfManyCallsAfterAGap` is expected to fail.
