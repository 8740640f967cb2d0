# An old owner ran an order with a constant that it did not know

**Found by** a model-run test of the clients, with `ProtobufOldOwnerRefusesNewConstant`. A new build ordered an `AXE`, a new proto3 constant. The old owner's code was given
`UNRECOGNIZED` and refused, and the receipt made that final.

**Cause.** An open enum keeps an unknown number in its own field. So the bytes came back equal, and there was no unknown field to find.

**Fix.** A constant that the build lacks counts as an unknown field, so the new build's process runs the call. The first fix refused to read it, as in JSON, but 0.6.0 could store and read such a number, and it must still read. A number that the enum declares `reserved` passes: without that,
a build that had properly removed a constant could no longer write its old values.

**Cost.** The [search](protobuf-closed-enum.md). A program can no longer store a number that its enum neither has nor reserves, and must declare one that it has stored.

**Test.** `ProtobufCodecTest.aConstantOfAnOpenEnumIsWrittenOverOnlyIfItIsKnownOrReserved` and `aGeneratedClassDoesNotWriteANewConstantOfAnOpenEnum`. All five cases failed before the first fix.
