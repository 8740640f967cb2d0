# A time that is not stored goes unnoticed in an unwrapped object

**Open, and no fix was tried.** A model-run test of the fixes to the codec found it, with `UnwrappedDateReadsAsToday`, in 2 runs of 2. Its control passes. The cause is from reading the code.

**How it showed.** A pass starts at the present second, leaves out its defaults, and is held with `@JsonUnwrapped`. The write is acknowledged without that time, and each read gives its own.

**Cause.** [The check](bug-unstored-time.md) looks at the objects that were written as JSON objects, and an unwrapped one is not.

**A way.** Walk the decoded copy instead, and probe each object that has no node of its own.
