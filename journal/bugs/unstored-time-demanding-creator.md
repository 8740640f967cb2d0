# A time that is not stored goes unnoticed if the creator demands its arguments

**Open for seconds and dates, and fixed for milliseconds.** Found by a model-run test of the clients, with `UnstoredDateReadsAsToday`.

**Cause.** [The check](unstored-time.md) tells a time from the clock from one that is worked out from stored fields by decoding `{}`. Such a class makes no object of that.

**Tried, and not kept: vary what is stored.** The object was decoded again with other contents in each stored number, text, date and constant, and the field was refused if it followed none of them.
The program passed. But of 21 trial values in Java and Kotlin, six that read back correctly became refused:

| The field | Why it did not follow |
|---|---|
| The later of a stored date and a launch day | Both variants were before the launch |
| An event's end, looked up by name with a default | Both names had the default |
| A date plus the size of a list | Only the elements were varied |
| A cached hash of an empty set | There was nothing to vary |
| A trial's end, with a fallback for `null` | There was nothing to vary |
| An end that is chosen by `season >= 3` | All variants were above 3 |

It also missed a class that checks its text against a list, and one that holds a map. No number of variants shows that a field follows nothing.
Refusing only today's date would stop such a class on one day, such as the last of its event.

**Kept: wait for a tick.** Once for each such field, the check waits 1.1 ms and decodes again. It refuses only a difference that it has seen, so none of the correct trial values is refused.
That catches `System.currentTimeMillis()`, which used to pass whenever a write took less than the rest of a millisecond.
A wait of a second would stall the first write of classes that only cache a hash, and none can wait for a day.

**Test.** `UnstoredTimesTest.soAreMillisecondsInAClassThatDemandsItsArguments`, which failed before. The program uses seconds, and is expected to fail.
