# An encrypted field in a set's elements hid every change in the set

**Found by** a model-run test of the clients, with `CipherInSetHidesNewFields`. Each item of a set had one text that was encrypted with a new IV each time. An old build added gold.
A new `level`, whose name a gem had already, was gone, and a new constant had become the old build's fallback.

**Cause.** A field whose form differs between two decodings is excused. In a set no elements could be paired, so the field that differed was the whole set.

**Fix.** `VaryingFields` sums each field's contents over all elements of both decodings, and only those whose sums differ are excused. The elements are then paired by the rest.

| Option | Verdict |
|---|---|
| Pair the two decodings by position | A `HashSet` of beans with no `hashCode` has another order each time, so every field would be excused |
| Never excuse a set of objects | What is stored could not be read |
| Decrypt to tell all like elements apart | Built. Writing and reading 500 that differ in nothing else took 1.6 s in place of 0.1, and it grows with the square. So only up to 32 are compared that way |

**Left.** The whole set is still excused if its objects have `@JsonIdentityInfo` or are written as arrays. In `CipherInSetHidesNewConstant` an old build replaces a new constant in both. Among more than 32 like elements, a change to the encrypted contents themselves is not noticed.

**Cost.** An old build cannot read such a set once an element has an unknown field. That was already so unless the name occurred elsewhere in the set.
A build that changes another field of the elements as it decodes them must now list it in `@Retired`, as for a list.

**Test.** `SealedElementsTest.whatIsBesideItIsStillChecked`, which failed before.

**A price of the fix,** which a second model-run test showed with `RotatedKeyMakesSetUnreadable`: if a field is stored as an object with its key's number beside the ciphertext, a new key makes the value unreadable.
Lists and plain fields always had that, and sets escaped it only because they were not checked. The tester's idea is to count a serializer's own object as part of its field. It was not built.

The same test showed three more regressions, which are mended as the tester sketched. In `PaddedCipherListStopsWrites` and `OmittedCipherMakesSetUnreadable`, nulls that decoding adds changed an element's shape, so the wrong ones were paired.
An empty part now counts as absent; `SealedElementsTest.listsThatDecodingPadsAreWrittenAgain` and `nullsThatAnotherBuildLeftOutStillRead` cover that. In `NestedCipherSetsStallWrites` a tree of 1,023 nodes took 3 s, since a wrong pairing
still compared its whole subtree. A trial now ends at its first difference, which helps only if the encrypted field is stored before the set. That has no test, since it shows only as time.

The fix stays with its price, since that is a refusal and the old bug was a silent loss.
