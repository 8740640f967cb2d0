package dev.leasehold.protobuf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.Any;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.SourceCodeInfo;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Struct;
import com.google.protobuf.TextFormat;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.internal.schema.Forms;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.testkit.EmbeddedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FieldEncodingsTest {
  /** Each build has other names, which are not stored. */
  private static Codec<DynamicMessage> playerWith(FieldDescriptorProto.Type gold)
      throws DescriptorValidationException {
    FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder().setSyntax("proto3");
    file.addMessageTypeBuilder()
        .setName("Player")
        .addFieldBuilder()
        .setName("purse")
        .setNumber(2)
        .setTypeName("Purse" + gold);
    file.addMessageTypeBuilder()
        .setName("Purse" + gold)
        .addFieldBuilder()
        .setName("gold" + gold)
        .setNumber(1)
        .setType(gold);
    return ProtobufCodec.of(
        DynamicMessage.getDefaultInstance(
            FileDescriptor.buildFrom(file.build(), new FileDescriptor[0])
                .getMessageTypes()
                .get(0)));
  }

  @ParameterizedTest
  @CsvSource({
    "TYPE_INT64,TYPE_SINT64",
    "TYPE_SINT32,TYPE_UINT32",
    "TYPE_FIXED64,TYPE_DOUBLE",
    "TYPE_FLOAT,TYPE_SFIXED32"
  })
  void aTypeThatReadsTheSameBytesOtherwiseIsRefusedUntilItIsAccepted(
      FieldDescriptorProto.Type first, FieldDescriptorProto.Type second) throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      var unused = cluster.member().table("player", playerWith(first));
      Leasehold next = cluster.member();
      Throwable refusal = catchThrowable(() -> next.table("player", playerWith(second)));
      assertThat(refusal)
          .isInstanceOf(CodecException.class)
          .hasMessageContainingAll(
              "$.2.1", "a new number", "schema leasehold.encodings.player --accept ");

      String code = refusal.getMessage().replaceAll(".*--accept ", "");
      next.table(SchemaEntry.TABLE, Codecs.bytes())
          .update("leasehold.encodings.player", stored -> Forms.accepting(stored, code));
      assertThat(next.table("player", playerWith(second)).get("ada")).isNull();
      assertThat(cluster.member().table("player", playerWith(first)).get("ada")).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"TYPE_INT32,TYPE_INT64", "TYPE_SINT32,TYPE_SINT64", "TYPE_STRING,TYPE_BYTES"})
  void aWiderTypeIsAdmitted(FieldDescriptorProto.Type first, FieldDescriptorProto.Type second)
      throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      var unused = cluster.member().table("player", playerWith(first));
      assertThat(cluster.member().table("player", playerWith(second)).get("ada")).isNull();
    }
  }

  /** This is an open bug. */
  @Test
  void aTableThatOpensOnAThreadThatMustNotWaitIsNotCompared() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      var unused =
          cluster.member().table("player", playerWith(FieldDescriptorProto.Type.TYPE_INT64));
      Codec<DynamicMessage> zigzag = playerWith(FieldDescriptorProto.Type.TYPE_SINT64);
      Leasehold next = cluster.member();
      assertThat(
              next.table("names", Codecs.string())
                  .update("last", name -> next.table("player", zigzag).name()))
          .as("This now holds, so take it off the known issues: another encoding is refused")
          .isEqualTo("player");
    }
  }

  private static Codec<DynamicMessage> parcelWith(String count) throws Exception {
    FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder();
    TextFormat.merge(
        "message_type { name: 'Parcel' field { name: 'count' number: 1 " + count + " } }", file);
    return ProtobufCodec.of(
        DynamicMessage.getDefaultInstance(
            FileDescriptor.buildFrom(file.build(), new FileDescriptor[0])
                .getMessageTypes()
                .get(0)));
  }

  @Test
  void soIsAnotherDefault() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      var unused = cluster.member().table("parcel", parcelWith("type: TYPE_INT32"));
      unused = cluster.member().table("parcel", parcelWith("type: TYPE_INT64 default_value: '0'"));
      unused = cluster.member().table("parcel", parcelWith("type: TYPE_BOOL"));
      Codec<DynamicMessage> ten = parcelWith("type: TYPE_INT32 default_value: '10'");
      assertThat(catchThrowable(() -> cluster.member().table("parcel", ten)))
          .hasMessageContaining("$.1 (default)");
    }
  }

  @Test
  void aPackedListHasTheWireTypeOfAText() {
    assertThat(FieldEncodings.of(SourceCodeInfo.Location.getDescriptor()))
        .containsEntry(".1 (wire type 2)", "packed list")
        .containsEntry(".3 (wire type 2)", "bytes");
  }

  @Test
  void soIsATypeInsideAnAny() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      var unused = cluster.member().table("bag", anyOf(FieldDescriptorProto.Type.TYPE_INT32));
      unused = cluster.member().table("bag", anyOf(FieldDescriptorProto.Type.TYPE_INT64));
      Codec<Any> zigzag = anyOf(FieldDescriptorProto.Type.TYPE_SINT64);
      assertThat(catchThrowable(() -> cluster.member().table("bag", zigzag)))
          .hasMessageContaining("<Player>.2.1");
    }
  }

  private static Codec<Any> anyOf(FieldDescriptorProto.Type gold) throws Exception {
    return ProtobufCodec.of(
        Any.getDefaultInstance(), List.of(playerWith(gold).decode(new byte[0])));
  }

  @Test
  void aTypeThatHoldsItselfHasAnEnd() {
    assertThat(FieldEncodings.of(Struct.getDescriptor()))
        .containsEntry(".1.2.2 (wire type 1)", "double")
        .hasSize(15);
  }
}
