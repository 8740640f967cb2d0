# `@Retired` does not excuse a list of objects that decoding sorts

**Found by** a model-run test of the fixes to the codec, with `RetiredSortedListUnreadable`, in 2 runs of 2.

**How it showed.** A new build sorts its bag in the constructor, and retires the field. A stored bag in another order cannot be read, and the message blames a field of the items. Nothing is lost.

**Cause.** `RoundTrip` pairs two lists of one size by position, and notes the elements' fields as changed. The excuse for a retired field does not take those notes back.

**Fix.** If a retired collection's elements differ by position, they are paired in any order. The notes are taken back only if every element is then given back.
Dropping all notes inside a retired field would have been shorter, but would let an old build change a number or a constant in an element without a word.

**Left.** A list that is sorted, and in which decoding also replaces an element by another, is still refused.

**Test.** `RetiredListsTest.aRetiredListMayBeSortedButItsElementsMustBeGivenBack`, which failed before.
