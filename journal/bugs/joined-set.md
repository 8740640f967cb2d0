# A text that was joined from a set was unreadable in other processes

**Found by** a model-run test of the clients, with `JoinedSetUnreadableElsewhere`. Roles in a `Set.copyOf` were stored as `"admin,mod"`. Another JVM joined them in another order, and could neither read nor overwrite the key.

**Cause.** [The probe for sets](unreadable-elsewhere.md) knew only arrays.

**Fix.** If a text comes back with the same parts in another order, `SetProbe` decodes the value with one part repeated. A class that drops the repeat keeps a set. The separator is any punctuation or space in the text,
with or without a space after it, and brackets around the whole are allowed. Accepting any anagram was simpler, but would let an old build that sorts undo a new one's order.

**Left.** A separator of several marks, or a set inside a longer text, is not recognised.

**Cost.** Three more decodings of such a value, at its first read in a process.

**Test.** `EveryProcessReadsTest.aTextThatIsJoinedFromASetReadsInAnyOrder`, which failed before the fix.
