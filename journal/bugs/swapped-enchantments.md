# A trade left each enchantment on the other sword

**Found by** a model-run test of the documented limits, with `OldBuildSwapsEnchantments`. An old build traded two swords of numbers alone, and rebuilt both.

**Cause.** A value's origin was guessed from the strings and lists that it shared. With none, the fields stayed with their keys.

**Fix.** [One rule](../values/unknown-fields.md) replaces the carrying of unknown fields. The guess is gone, and the trade is refused.

**Cost.** Old builds refuse [nearly all writes](../values/unknown-fields.md#what-it-refuses) of values that have a new field.

**Test.** `GeneratedModelsTest`'s edit "trade", of which 27 in Protocol Buffers differed from the new build's on 0.6.0.
