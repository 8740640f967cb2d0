# An old build lost a new constant of a closed enum

**Found by** a model-run test of the clients, with `ProtobufNewEnumConstantIsLost`. A new build stored a new proto2 constant in a message's last field. An old build read the
enum's default, and its copy stored that default. When it set the field instead, the field was stored twice, and the new build could no longer read the key.

**Cause.** The codec parsed with `DiscardUnknownFieldsParser`, and took it as proof that nothing was unknown if writing the result gave the stored bytes. But a generated class keeps a
closed enum's unknown number among its unknown fields even then, and writes it last.

**Fix.** If the schema has an enum, every message is searched for unknown constants, whatever its bytes. The same search finds [those of an open enum](protobuf-open-enum.md).

The first fix refused to read such a message. But 0.7.0 read it, and what is stored must still read. So the constant now counts as an unknown field: it reads as not set, as Protocol Buffers define, and no write may rest on it.
Declaring its number `reserved` does not lift that, as it does for an open enum, since dropping the constant would turn a map's entry into another.

**Cost.** One walk by reflection over a message whose schema has an enum, whenever unchecked bytes are decoded. It was not measured.

**Test.** `ProtobufCodecTest.aGeneratedClassReadsANewConstantOfAClosedEnumAsAnUnknownField` and `aConstantOfAClosedEnumIsReadButNeverWrittenOver`. All five cases failed before the second fix.
