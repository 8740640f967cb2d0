# JSON values across builds, and which values can be shared

## Fields that an old build does not know

During a rolling deploy an old build decodes a value, changes it and writes it back. A plain Jackson round trip drops
every field that the new build added. Refusing all such writes would be safe, but would fail the old half of the fleet
for the length of the deploy. So the codec carries the fields over, and the question was what that costs the usual
write, which has none.

A 496-byte record with a list of 16 items, best of six loops of 50,000 on a busy machine:

| | µs a write |
|---|---|
| encode alone | 1.0 |
| decode and encode the stored bytes, to see whether anything went missing; then encode | 4.3 |
| **scan the stored bytes' names against the class; then encode** | 2.2 |
| with an unknown field: merge three trees | 12.9 |

The scan only has to be cautious. A name that it does not know sends the write to the merge, which compares what is
stored with what survives a round trip, so custom serializers need no special case.

`FAIL_ON_UNKNOWN_PROPERTIES` as the detector was ruled out without measuring: `@JsonIgnoreProperties(ignoreUnknown = true)`,
which many records carry, silences it.

List elements have no names. Matching by index would move one item's enchantment to the next when the first is sold.
So only an unchanged element is recognised, wherever it has moved, and a write that may have changed an element with
unknown fields is refused. The merge keeps numbers as text, because a double rounds and `BigDecimal` has no minus zero.

## Sharing a decoded value

An owner's read allocates nothing only if the value can be handed to every reader. A record's lists, sets and maps are
decoded as unmodifiable, so its type almost settles that. The exception is a constructor that says
`items = new ArrayList<>(items)`, or gives a missing list a modifiable default, which no type shows. The first answer was to
build two samples of each such record and look at what they kept (3a8909c). A constructor that swaps the list only for
certain contents escaped that, and one reader's edit would then have reached all others. So the codec now walks each
decoded value once, and shares it only if every collection in it is one of the JDK's unmodifiable ones. That is less
code than the samples were. It adds a walk to each decoding, which was not measured, and nothing to a shared read.
