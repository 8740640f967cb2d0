# A stale `compareAndSet` deleted a new field

**Found by** a model-run test of the clients, with `StaleCasDeletesNewField`. A new build put a parcel in a mailbox after an old one had read it. The old one's swap returned true, and the parcel was gone.

**Cause.** Only the unknown fields that the expected value had were compared, not those that had come since.

**Fix.** [One rule](../values/unknown-fields.md) replaces the carrying of unknown fields. A swap over such a value is refused. The call has a new name among members, so an owner of 0.6.0 leaves it to its caller.

**Cost.** Old builds refuse [nearly all writes](../values/unknown-fields.md#what-it-refuses) of values that have a new field. While 0.6.0 and this release share a cluster, a swap between them takes one more round trip.

**Test.** `GeneratedModelsTest`'s "stale swap". On 0.6.0, 2,777 of 4,500 in JSON differed from the new build's.
