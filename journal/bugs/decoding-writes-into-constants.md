# Decoding wrote into the application's constants

**Found by** a model-run test of the client library, with `SharedConstantMixesPlayers`, `ReadChangesKotlinObject` and `ReadChangesSharedCatalogue`. A put wrote 500 gems into `Wallet.EMPTY`, so a new player had them and their owner lost them.
One read of an old player wrote last year's price into a singleton's final field.

**Cause.** Decoding took whatever a creator returned for a new object, and whatever a constructor had put in a field for that object's own. A search for every write found the same in six more places: a builder's result,
a class that Jackson reads by itself, a getter with no setter, a `@JsonAnySetter` field, `@JsonMerge`, and two probes. Opening a table gave a singleton's setter an empty list (`FieldRun`), and a write zeroed a field of a catalogue's item (`DoubtfulFields`).

**Fix.** Where it could matter, the creator runs twice, and what is the very same both times is shared. A shared object is returned if it has the stored state. Otherwise a copy is filled. [The design](../values/shared-objects.md) has the options.

**Cost.** No format changes. A factory with further setters, and the constructor of a class with a filled default, run twice for each object. Records and beans that a constructor makes do one more test of a flag. Not measured.
The library now needs the JDK's module `jdk.unsupported`. A value with a plain Kotlin `object` whose stored constants differ from this build's cannot be written until the class is mended.

**Test.** `SharedObjectsTest`, of whose ten cases nine failed before; the tenth guards the second run of a factory. Two cases of `KotlinTest`.
