# A setting in a `JsonNode` changed unnoticed

**Found by** a model-run test of 0.9.0's forms, with `SettingInJsonNodeGoesUnnoticed`.

**Cause.** A tree counted as a library's closed object.

**Fix.** A tree in a field is a detail, unless the code fills it or uses a cipher. The order of an object's names does not count.

**Test.** `FormsTest`: "A setting in a held tree changes". `ReleasedSettingsTest` upgrades an unchanged one.

**Cost.** A tree now shares a map's false refusal: with the instance's name in it, the next process is refused. A tree inside a collection is still missed.
