# Two events had one id

**Found by** a model-run test of feeds: `SlashInTableSharesEventId`. One transfer emitted on `bank/north` of the table `guild`, and on `north` of `guild/bank`. A receiver that drops repeated ids lost one of the two.

**Cause.** An id is table, slash, key, order and time, and names may hold slashes.

**Fix.** The owner picks an event's time so that its remainder, by the number of slashes in the id, says which of them ends the table. With no slash in either name, that is the clock's time.
Escaping the table's name was the plain fix, and was not taken. Consumers make the id, so an event would have had one id in 0.9.1 and another here, and any repeat across the upgrade would have been billed twice.

**Cost.** An event's time is late by up to a millisecond for each slash in its names. Events that an owner of 0.9.x has written keep their ids, shared or not.

**Test.** `FeedTest.keysThatReadTheSameOnceJoinedShareNoEventsId` failed without the fix.
