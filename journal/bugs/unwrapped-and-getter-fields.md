# A new field of an unwrapped object, or in a getter's place

**Found by** [an earlier model-run review](../values/codec-second-look.md#the-holes) of the codec. Both were listed as limits, and had no program.

**Cause.** A field of a `@JsonUnwrapped` object was carried as its holder's. And whatever was stored under the name of a getter with `@JsonProperty` was replaced by that getter's result.

**Fix.** [One rule](../values/unknown-fields.md) replaces the carrying of unknown fields. It need not know whose a field is, and counts every class of such a value as outdated.

**Not fixed** is the getter. The attempt took anything but the getter's result for an unknown field. A model-run test then showed, with `ShownGetterStopsAllWrites`, that this stops all writes in a fleet of one build: a result may depend on the
clock, or a sum of doubles on a map's order. Those bytes cannot be told from a newer build's field, and the new fault was the worse one, so the attempt was undone.

**Cost.** A new field of one unwrapped class stops an old process from writing all classes of that value.

**Test.** `UnknownFieldsTest.oneThatMayBelongToAnUnwrappedObjectOutdatesThatToo`, which failed on 0.6.0.

## Why the getter stays open

`GetterOverwritesNewField` shows it. A second look found no sound fix. Take the class with `getPower()` as `level * 10`, and the stored `{"level":0,"power":500}`. A newer build may have stored a field, and the 500 must stay. Or last year's build had the formula `level * 10 + 500`, and
the 500 must be replaced, as the manual promises. The code and the bytes are the same, so no rule of the reader's is right in both.

| Option | Why it loses |
|---|---|
| Refuse only if the getter's bytecode shows that it is pure | That spares the clock, but not the changed formula, which is far more common than a getter that becomes a field. One cold key would stop a process's writes of the class |
| Keep the stored number | The getter's other readers would see a stale one for ever |
| A build with such a getter marks what it writes | Stored values have no mark, so they look like a newer build's |
| Every build marks all JSON, with a space at its end | Sound from then on, except through an export or an older release. But every value's bytes would change, and with them the fingerprints under each codec that wraps this one, so true retries would be told "reused" in the upgrade |

These were reasoned, not built.
