# Behind a codec that wraps JSON, a sword read as a dagger

**Found by** a model's reading of the manual, and shown by `WrappedJsonReadsInNewSense`.

**Cause.** Only a table that was opened with `Codecs.json` itself had an entry. We had argued that `table(...)` sees only two functions of bytes. But it has the codec's object, and a wrapper nearly always holds the inner codec in a field.

**Fix.** If a codec holds exactly one of the library's in its fields, also through further wrappers, that one is compared with earlier builds' under the key `leasehold.wrapped.TABLE`. A wrapped codec of Protocol Buffers gets its encodings compared.
The entry only refuses builds. It holds no field, and no command goes by it, since the stored bytes may be anything.

[The earlier attempt](../legends-in-encode.patch) had `encode` itself add a legend. That changed the bytes of a public method, and 133 of the codec's 627 tests failed.

**Left.** A wrapper that holds several codecs, which is how one converts older values, or that fetches its codec from elsewhere. Wrapped arguments, results and events have no legend.

**Test.** `WrappedCodecTest`, which failed before.

**Cost.** Opening such a table reads one key, and waits for the member's timeout while that key's shard is down. The entry's false refusals now reach these tables too.
A wrapper that edits old JSON before its one codec reads it must list the changed fields in `@Retired`.
