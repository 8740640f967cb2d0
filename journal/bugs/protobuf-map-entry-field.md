# A map dropped the third field of its entries

**Found by** a model-run test of the clients, with `ProtobufMapDropsEntryField`. A new build had turned a map into repeated entries with a further field. An old build's update dropped it from all of them.

**Cause.** A generated class keeps no unknown fields in a map's entry, and the comparison of the bytes counted only known fields.

**Fix.** `StoredFields` counts the entries that have a further field. If fewer are written than were stored, the message has unknown fields: it is read, and not written over.

**Cost.** None for other messages.

**Test.** `ProtobufCodecTest.aGeneratedClassNoticesAFurtherFieldInAMapsEntry`, which failed before.
