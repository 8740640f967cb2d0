# A query ignored the table's codec

**What happened.** An index is made from the stored JSON, but a query turned its Java values into JSON by rules of its own: an enum's `name()`, and ISO 8601 for a time.
So `where(Metal.IRON)` found nothing if the constant had `@JsonProperty("iron")`. Neither did `atMost(now)` if the service's mapper wrote times as numbers, which Jackson 2 does by default. No error was given.
The tests of each type used only the library's own mapper, with no annotations.

| Option | |
|---|---|
| Say in the manual that such a field needs its stored form | The mistake would still give an empty page |
| Convert the value with the codec's mapper | It misses `@JsonFormat` on the field, and plain records have no mapper |
| **Have the field's own shape write the value** | Chosen. It is the code that wrote the stored value |

Numbers, texts and booleans are still taken as what the JSON holds, so the command line and a query for a stored name work as before.
A time in a pattern such as `dd.MM.yyyy` can be found, but is refused as a bound, since its text sorts otherwise. One that is stored as a list is refused, since it has no entry.

**What is left.** A value of another class than its field's, such as an `Instant` for a `Date`, is still written as ISO 8601, and so misses a field that holds numbers. The manual says to give the field's type.

The tests are `IndexTest.aValueIsAskedForAsItsAnnotationsStoreIt` and `aTimeIsAskedForAsTheServicesMapperStoresIt`.

## A ranking of a class with versions

`FieldCheck.requireScore` did not look inside `Codecs.versioned`, so a ranking by a text was accepted and stayed empty. The two features had been written side by side.
The test is `MirrorTest.aScoreThatIsNoNumberIsRefusedInAClassWithVersionsToo`.
