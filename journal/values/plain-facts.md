# Changes of meaning that have a plain fact

A [form](forms.md) missed several changes for which nothing needs to be guessed: [Kotlin's value classes](../bugs/kotlin-value-classes.md), [a creator's ordinals](../bugs/ordinals-behind-creator.md), [a calendar](../bugs/calendar-of-held-format.md),
[a tree of settings](../bugs/setting-in-json-node.md), [a unit beside a cipher](../bugs/setting-beside-cipher.md) and [zigzag numbers](../bugs/protobuf-zigzag.md).
Each is now a detail, which counts only against a build that has the same subject. So no stored digest changes, and an unchanged build is admitted over what 0.9.1 and 0.10.0 wrote. A change in the deploy that upgrades is not seen.

## Where a value class is recorded

| Option | Verdict |
|---|---|
| Store 200 for a `UByte` of 200 | Earlier releases could not read it, and a stored -56 would still read wrongly as an `Int` |
| A main fact of the form | Refuses the upgrade of an unchanged class |
| A word of `TAKES`, which was our first plan | 0.10.0 has stored `Long` for a `Duration`, so an upgrade looks like the change. Its commands also let anything pass for a word that they do not know |
| A detail on the fields of Kotlin classes | Misses a change from Java to Kotlin |
| **A detail on every field** | Chosen. Its presence says that a build which can tell has had the field |

The first four were rejected on paper. A legend cannot spend 53 bytes on each plain field, so one fact says that it names all packings.
A wrapper such as `value class Gold(val amount: Long)` counts as its property, so it can be introduced or renamed as a Java wrapper can.

## Messages

Every release takes an entry under a table's name to mean JSON, and its `put` and `import` would refuse messages. So encodings have a key of their own.
We first recorded one word for each field. That also refused a change of wire type at the start, which already fails only the reads that meet it. The wire type is now part of the subject.

## Legends

A fact for each of a creator's ordinals would add 26 KB to each event with an enum of 500. A legend has the last 16, which any insertion or removal moves.
