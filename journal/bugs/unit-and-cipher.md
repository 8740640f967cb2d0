# A changed unit, and a change behind a cipher

**Known** since 0.4.1, from a model-run review of the codec. They are two limits of the check that a stored value is given back.

## An encrypted field: mended where it can be seen

**Cause.** A field whose text differs at each encoding was left out of the check. So an old build whose constructor caps gold at 50 read an encrypted 60 as 50, and stored that.

**Fix.** The field's own deserializer is given the stored text and the new one. If it makes two different scalars of them, and the object holds the second, the value is refused as any changed one is.
My first thought was to compare the two results alone. But where accessors encrypt, the deserializer returns the ciphertexts, and every such value would be unreadable.

**Left.** A change inside the application's own decrypting code cannot be seen: the library has two ciphertexts that differ, as they do when nothing has changed. Encrypted objects are not compared either, since a default that differs at each decoding would look like a change.

**Cost.** Two more decryptions of each such field, at a value's first reading in a process.

**Test.** `ReproductionTest.norDoesItExcuseChangingWhatIsSealedInIt`, which failed before the fix.

## A unit: no fix is possible

One build means seconds by `record Ban(long length)`, and the next milliseconds. Take a second deploy that changes nothing. In both, the two builds have the same class, byte for byte, and store the same JSON; only what the
program does with the number differs. Whatever the library does in one it does in the other, and in the second it must read the value. A mark of the writer's build would not help, since it would differ in both.

Only the program can say it, and it can already: a new unit gets a new name, which [is refused](sparse-rename.md) until it is converted, or a type such as `Duration`.

The same holds for the meaning of a missing field (`OldBuildWritesZeroAsDefault`). `{}` is 0 lives from a build that leaves them out, and a new player's 3 from one that had no lives yet.
