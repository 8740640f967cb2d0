# Five changes of meaning that have a plain fact (not released)

[The patch](plain-facts.patch) mends `SettingBesideCipherGoesUnnoticed`, `GetterMakesValueUnreadable`, `SettingInJsonNodeGoesUnnoticed`, `OrdinalsBehindCreatorGoUnnoticed`, `CalendarOfHeldFormatGoesUnnoticed` and J49. Each program passed once with it, and so did its control.

It is not ready. One of its own cases in `FormsTest` fails: a `JsonNode` that a serializer fills counts as a setting, since `WorkingFields.fills` does not know Jackson's nodes. Teaching it must change no stored digest.
It also needs a rebase over `ExcusedState`, and a look at what its new details do to legends.

`KotlinValueTypesChangeMeaning` is not begun. The plan is to read the property's type from `kotlin.Metadata`, store it as the field's `TAKES` word, and refuse a change until `--accept`.
A form's detail would miss a change from Java to Kotlin, and a main fact would refuse the upgrade.
