# A copy lost its new field behind a serializer, or in a second codec

**Found by** a model-run test of the values, with `CopyIntoHiddenHolderDropsField` and `SecondCodecObjectDropsField`, in the first version of [the rule for unknown fields](../values/unknown-fields.md). An old build read an object without its new field, and stored it elsewhere.

**Cause.** A write was judged by the types that its codec could name. Those leave out what is behind `@JsonValue` or registered with a mapper, and an application's codec names none.

**Fix.** A process that has outdated any type also searches each value that it encodes for an object of one.

**Cost.** One walk of the value, in such a process only.

**Test.** `UnknownFieldsTest.aCopyIsFoundWhereItsCodecCannotNameItsType`, which failed before the fix.
