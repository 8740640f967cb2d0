# A sword with only getters read back as two

**Known** since 0.4.1 as a limit, and shown by a model-run test of the clients with `GetterOnlyItemDoubles`. One sword was in the hand and in the bag. After a read,
`bag.remove(hand)` removed nothing, so selling it left a copy.

**Cause.** One object in two places was refused only if it could change, and [a guess](../values/read-back.md#one-object-in-two-places) counted a `Date`, an `Arrays.asList` and a class with only getters as
unchanging. The question was wrong too. An object that has no `equals` is told from its copy by every list and map, whether it can change or not.

**Fix.** An object may be in two places only if nothing tells it from its copy: all its fields are final and it has an `equals`, as a record does. One of the JDK's
must have an `equals` and no setter. Comparators and patterns are exempt, since they are compared by what they do.

**Cost.** `created = updated = new Date()` is now refused, and needs two dates or an `Instant`. Immutable classes without `equals` now enter the table of objects seen.

**Test.** `UnseenStateTest.whateverCanBeToldFromItsCopyIsRefusedInTwoPlaces` failed on 0.6.0's code. `SameBehaviourTest` had three lines that asserted the old
behaviour. Two now hold equal objects in place of one, and the third moved to the new test as a refusal.
