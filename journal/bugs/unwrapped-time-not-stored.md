# A time that is not stored goes unnoticed in an unwrapped object

**Found by** a model-run test of the fixes to the codec, with `UnwrappedDateReadsAsToday`, in 2 runs of 2.

**How it showed.** A pass starts at the present second, leaves out its defaults, and is held with `@JsonUnwrapped`. The write is acknowledged without that time, and each read gives its own.

**Cause.** [The check](unstored-time.md) looks at the objects that were written as JSON objects, and an unwrapped one is not.

**Fix.** From each written object the check goes on into its unwrapped fields, and looks for their properties under the prefixed names.
Walking the whole decoded copy was not chosen: it reaches objects that are not stored and may be shared, and the probe changes a field for a moment.

Jackson does not chain two prefixes when it writes a final class, but does when it reads one. Such a field is lost, and was already refused once it differed from a new object's.

**Cost.** A constant that looks like a time is now refused in an unwrapped object too.

**Test.** `UnstoredTimesTest.soIsOneInAnUnwrappedObject`, which failed before.
