# A stale `compareAndSet` overwrote a field that accessors store

**Found by** a model-run test of the clients, with `StaleCasOverwritesAccessorField`. A chest's items were in a `transient` or ignored field, and were stored through a getter and a setter. Two swaps from one reading both returned true, and a sword was gone.

**Cause.** The swap compared the fields that must read back, which is not the same as those that are stored. So did the check that a changed object was set, and both did so under an application's codec.

**Fix.** If those fields agree, both values are encoded. If the bytes differ, they are decoded again and the other fields are compared too (`ExcusedState`). That empties caches, and whatever a decoding has noted of an old format,
so a value that was just read always matches. A field on which two decodings of the stored value disagree, such as the time of loading, is passed over.

Comparing the encodings alone was the tester's idea. It needs a canonical form, which an application's codec lacks, and sees nothing through a cipher.

**Left.** An excused field that is stored, and also holds something that differs at each decoding, is passed over whole.

**Cost.** Only for classes with such fields: two encodings for a swap whose bytes differ while the other fields agree, and for a procedure's cell that is read and not set. If an excused field then differs, three decodings and a wait of 1 ms. Not measured.

**Test.** `ExcusedStateTest`. Three of its four cases failed before the fix; the fourth guards the other side.
