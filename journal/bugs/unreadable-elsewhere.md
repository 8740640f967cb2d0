# A value that only its writer could read

**Found by** a model-run test of the clients, with `ObjectIdsUnreadableElsewhere`. A player's `HashMap<Slot, Item>` and bag shared items through `@JsonIdentityInfo`.
No other process of the same build could read or overwrite the key. The test named a list over a `HashSet`, and a `java.sql.Date` in another zone, as the same fault.

**Cause.** A reader encodes what it has decoded, and refuses the value if that does not give back what is stored. The comparison took three things for data that
belong to the process: the numbers and places of object ids, the order of a list that is made from a set, and the JVM's time zone.

**Fix.**

| Case | Now |
|---|---|
| Object ids | An object is compared where the stored tree has it whole, with the object that the other tree has or refers to there. A generated id is not compared. A scalar counts as a reference only where the field's type or the collection holds objects |
| A list from a set | If a list comes back in another order, `SetProbe` decodes the value with one element repeated. A class that drops the repeat keeps a set, and a set's order is not data |
| `java.sql.Date` | Jackson read it in the mapper's zone and wrote it in the JVM's. Both now use the mapper's. Stored days read as before |
| A `ZonedDateTime` | Found while looking for more: a JDK with newer zone rules prints another offset for the same instant. The instant and the zone are compared |

For lists I first meant to accept any order. That would let an old build whose constructor sorts undo a newer build's order, which `ReproductionTest` rightly forbids.
Replaying the JDK's hash orders came next, but with two elements a sorted list matches one of them nearly always. The probe asks the class itself.

**Left.** The probe cannot see a set of objects that have no `equals`, since it drops no repeat. A bean with such a set in a field is covered by an older rule. One that
shows it only through `@JsonValue` is not.

**Cost.** Three more decodings of a value whose list comes back reordered, at its first read in a process.

**Test.** `EveryProcessReadsTest`. Ten of its fourteen cases failed on 0.6.0's code.

## What a check of the fix found

With `SharedItemsInSetUnreadable`, a model-run test showed that my first fix made values unreadable that 0.6.0 had read. Any stored id matched any object, so in a set an element with a reference took the only partner of one that held its object whole.
Ids are now a last resort, tried only after the comparison of 0.6.0 has failed, and a reference must lead to an object with the same own contents. `EveryProcessReadsTest.aSetWhoseOrderIsNeverTheSameMayShareObjects` failed before that.

The same test found two cases that 0.6.0 had too: [a text joined from a set](joined-set.md), and [a date in another locale](date-locale.md).
