# A setter that stamps the time made its key unreadable

**Fixed for milliseconds and finer times. Open for whole seconds, dates and deadlines.** Found by a model-run test of the clients, with `SetterThatStampsMakesKeyUnreadable`.

**How it showed.** `setGold` also sets `updatedAt`, which a base class stores. About 200 of 300 deposits were acknowledged, and no other process could read any of those keys.

**Cause.** Decoding calls the setter, which stamps again. A write is checked by decoding it at once, mostly within the same tick.

**Fix.** If the JSON holds the present second, in a count since 1970 or a time of day, `Restamps` decodes it with the second before. If the present comes back, it waits a millisecond and decodes the true bytes again.
A difference refuses the write. The codec remembers the outcome, so it waits once.

| Option | Verdict |
|---|---|
| Probe once for each class | A setter that stamps only a change passes while the gold is 0 |
| Refuse without a tick | It stops a class that works its time out from an id |
| Wait for the next second | Built, and undone: [the waits added up](stamp-check-regressions.md) on the engine's thread |
| Change the field in a decoded copy | It needs another encoding, and a walk of every bean |

**Left.** No write can wait for a day or a second, so such stamps are not noticed. Nor is a deadline such as the present plus half an hour, which a model-run test of this fix found,
a time that is stored in another form or encrypted, or a stamp in a codec whose one wait has found a harmless time.
Keys that were written so stay unreadable until the setter is changed. Nothing in them is lost.
A getter or a constructor that reads the clock is not noticed either. `ClockInClassMakesKeyUnreadable` shows both.

**Cost.** Each write through the mapper scans its JSON. One that holds the present second is decoded and encoded once more, which took up to four times as long for tiny beans on a busy machine.
A class whose decoding brings the present back waits a millisecond, once for each codec.

**Test.** `RestampsTest`, whose cases of stamps failed before. The programs `SetterThatStampsDate`, `SetterThatStampsSeconds` and `SetterThatStampsDeadline` are expected to fail.
