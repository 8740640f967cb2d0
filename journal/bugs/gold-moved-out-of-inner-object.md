# Gold that a setter took out of an inner object was lost

A bag retires `gold`, and keeps what it reads in a `transient` field. The player's `setBag` adds that to the wallet. A stored empty wallet, or the entry's default for a missing one, then replaced the gold. In the other order of fields, the wallet was put back as it had been stored.

**Cause.** Only the object that was given the former field knew that a conversion was under way.

**Fix.** A decoding counts *carriers*: objects that were given a former field, and that end with something in a field that is not stored. That is seen by reflection on the finished object, so the analysis of bytecode has no new rule.
Every holder up to the top treats the setter that gets a carrier as it treats a former field's: it runs last, and may fill only unset fields. Where no code can be made to run last, the read fails and names declared versions.
That is so for a constructor that takes the carrier beside setters, and for a class that Jackson reads.

| Option | Verdict |
|---|---|
| Refuse every build with an inner class that reads a retired name and has a `transient` field | It would stop sound programs of 0.11.1 that only keep a cache there |
| Decode twice, with and without the former field, and fail if nothing differs | It cannot tell a loss from a setter that is meant to drop the field |

**Cost.** An inner object with a former field and an eagerly filled cache counts as a carrier too. Under one of those two kinds of holder its old values now fail to read, although nothing was lost.
A move through a static field is not seen.

**Tests.** `MovedFieldTest`, which until now expected the loss.
