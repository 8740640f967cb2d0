# `@Retired` does not excuse a list of objects that decoding sorts

**Open, and no fix was tried.** A model-run test of the fixes to the codec found it, with `RetiredSortedListUnreadable`, in 2 runs of 2. Its control passes. The cause is from reading the code.

**How it showed.** A new build sorts its bag in the constructor, and retires the field. A stored bag in another order cannot be read, and the message blames a field of the items. Nothing is lost.

**Cause.** `RoundTrip` pairs two lists of one size by position, and notes the elements' fields as changed. The excuse for a retired field does not take those notes back.

**A way.** For a retired collection, try to pair the elements in any order before keeping the notes.
