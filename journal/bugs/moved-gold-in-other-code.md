# Gold that other code than a retired field's setter moved was still lost

**Found by** a model-run test of [the fix for moved fields](../releases/testers-0.12.0-values.md), which wrote the same move in some twenty ways.

| The move | What happened | Fix |
|---|---|---|
| `setGold` of a field that the class keeps, with `@Reinterpreted({"gold", "wallet"})`, as the error for a set wallet advises | Both setters ran last, in the class's order, so the wallet's replaced the gold | A setter waits only if it does not keep its value on a spare object (`Rehearsal`) |
| None: `setLevel` of a reinterpreted field also resets the health | It ran last, and replaced a stored health that 0.11.1 had kept | The same. And only a setter that empties its field may fill unset ones, so a limit on the level no longer revives the dead |
| A constructor takes the gold, and the wallet has a setter | The stored empty wallet replaced the gold | The object is compared with one made without the gold. An unset wallet is passed over, and a set one fails the read |
| A `@JsonAnySetter`, or any class that is left to Jackson | The same, since the fix was only in the library's own reader | Jackson gets the retired fields last |

**Options.** Running a setter in its turn and again at the end would add the gold twice. Reading from the bytecode which fields a setter writes would need a new rule in the frozen analysis.
The spare object costs a constructor and a copy for each reinterpreted field with a setter, in each decoding. That has not been timed.

**Still open.** A move out of an inner object is in the known issues. A builder or a factory gives no spare object, so all its reinterpreted setters still run last, and what a factory moves into a field with a setter is not compared.

**Tests.** `MovedFieldTest`.
