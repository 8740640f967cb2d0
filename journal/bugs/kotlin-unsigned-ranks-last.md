# Kotlin's unsigned numbers were ranked as negative ones

Found by a model-run test of the clients. In `KotlinUnsignedRanksLast` a player with three billion points in a `UInt` was last, and a query for levels from 100 missed a `UByte` of 200.

**Cause.** A value class is stored as its bare bits, so such a number is stored as the signed one with the same bits.

**Fix.** An index's definition says that a field is unsigned, which Kotlin's metadata shows, also through a value class that wraps one. The stored bytes stay as they are, since every release reads them. A query takes such a number as a bound. Kotlin's `Duration`, whose bits hold its unit, is refused as Java's is.

**Cost.** None.

**Test.** `KotlinIndexTest` fails without the fix.
