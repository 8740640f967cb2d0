# A constant that a creator picks by its ordinal moved unnoticed

**Found by** a model-run test of 0.9.1's forms, with `OrdinalsBehindCreatorGoUnnoticed`.

**Cause.** Ordinals were recorded only for code that writes. A class whose `@JsonValue` is a field has none.

**Fix.** A creator that uses positions has its enums' ordinals as details. They come from the declared fields, so no enum is initialised.

**Test.** `FormsTest`: "A creator takes its code for an ordinal", and `aShortLegendShowsThatTheOrdinalsBehindACreatorHaveMoved`.

**Cost.** Up to 850 bytes of legend for each such enum. A legend has only the last 16 ordinals, so it misses a swap of earlier ones, and a change by 16 constants or more at once.
