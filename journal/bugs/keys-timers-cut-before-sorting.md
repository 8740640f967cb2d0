# `timers TABLE/KEY` left out the failing timer

**Found by** a model-run test of the core: `KeysTimersHideFailingOne`.

**How it showed.** A key had 150 timers, and the listing showed neither its failing one nor its earliest.

**Cause.** The store lists one key's timers in its own order, and the command cut them off at the limit before it sorted them.

**Fix.** It reads all of them, and keeps the first by the promised order. `--count` also reads the failing timers last now, so that it cannot miss one that first fails meanwhile.

**Test.** `TimersCommandTest.aKeysTimersAreSortedBeforeTheyAreCutOff`.

**Cost.** Listing a key takes as long as it has timers.
