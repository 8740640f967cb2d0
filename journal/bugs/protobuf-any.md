# An old build dropped a new field inside an Any

**Found by** a model-run test of the clients, as a lead. `ProtobufAnyLosesNewField` then showed it on the servers: an old build unpacked an item and packed a changed copy. The update
succeeded, and the new build's field was gone.

**Cause.** To a parser an `Any` holds only bytes, so the rule on [unknown fields](../values/unknown-fields.md) never saw what was in them.

**Fix.** `ProtobufCodec.of` takes the types that may be packed, and `PackedTypes` checks each `Any` as its type. One of an unlisted type counts as an unknown field.

| Rejected | Why |
|---|---|
| Loading the class that the type's URL names | Stored bytes never choose a class to load. |
| Looking among the schema's imports | An `Any` is mostly used for types that are not imported. |
| Letting an unlisted type pass | The loss would stay for every program that lists none. |
| Refusing to read an unlisted type | Stored data must still open. |

**Cost.** A program that stores an `Any` must list its types, or its writes are refused. Unchecked bytes of a schema with an `Any` are walked once more, and their packed messages parsed. That was not measured.

**Test.** The three tests of an `Any` in `ProtobufCodecTest`. Each fails when the check is taken out.
