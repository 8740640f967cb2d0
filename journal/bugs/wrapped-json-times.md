# Behind a codec that wraps JSON, the rules about times lapsed

**Found by** a model-run test of the clients, with `WrappedJsonSkipsTimeChecks`. Behind compression or a cipher, a time stamp with no getter was acknowledged, and each read gave the time of that read.
And once a deploy had added a field with a random default, `compareAndSet(k, get(k), x)` was false in 50 of 50 tries.

**Cause.** `UnstoredTimes`, `Restamps` and `FreshDefaults` ran only if the table's codec was the JSON codec itself.

**Fix.** While a write is read back through an application's codec, `TimeChecks` checks each JSON that is decoded inside it. That happens before the wrapper gets the object, which it may change.
My first try refused nothing: the codec learns of a class's times only when something asks for its fields, which on the direct path the comparison had done. So the check now walks the value first.

It first ran `Restamps` there too. A model-run test showed, with `EnvelopeTimeStopsWrites`, that this refuses a wrapper's own envelope whose constructor takes the time, so that went again, and a stamping setter behind a wrapper stays unnoticed.

**Cost.** A constant that looks like a time, such as 1,999,999,999, is now refused behind a wrapper too, until it is static. A write through such a codec walks its value once more. A wrapper that does not pass on `keepsUnknownFields` is not checked.

**Test.** `WrappedTimesTest`, of which two cases failed without the fix. The program's put was then refused in three runs of three.

**Still open** is the `compareAndSet`, as `WrappedJsonNeverMatches` shows. It writes nothing, and any `update` of the key ends it. `FreshDefaults` merges two JSON texts and hands the result to the codec, and the
library cannot put a text back into a wrapper's bytes. Comparing the inner objects instead would pass over whatever the wrapper adds. I built neither.
The tester also saw it with plain JSON, when the default was in the elements of a `HashSet` of beans, which `FreshDefaults` pairs by position.
