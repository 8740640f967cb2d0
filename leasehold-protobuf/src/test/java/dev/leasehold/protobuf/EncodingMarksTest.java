package dev.leasehold.protobuf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Any;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Int64Value;
import com.google.protobuf.Message;
import com.google.protobuf.Struct;
import com.google.protobuf.TextFormat;
import dev.leasehold.Codec;
import dev.leasehold.internal.schema.PayloadType;
import dev.leasehold.internal.value.Value;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One build writes a message as an argument, a result or an event, and another reads it. */
class EncodingMarksTest {
  private static Message prize(String gold, String text) throws Exception {
    FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder().setSyntax("proto3");
    file.addMessageTypeBuilder()
        .setName("Prize")
        .addFieldBuilder()
        .setName("purses")
        .setNumber(2)
        .setLabel(FieldDescriptorProto.Label.LABEL_REPEATED)
        .setTypeName("Purse");
    file.addMessageTypeBuilder()
        .setName("Purse")
        .addFieldBuilder()
        .setName("gold")
        .setNumber(1)
        .setLabel(
            gold.endsWith("[]")
                ? FieldDescriptorProto.Label.LABEL_REPEATED
                : FieldDescriptorProto.Label.LABEL_OPTIONAL)
        .setType(FieldDescriptorProto.Type.valueOf("TYPE_" + gold.replace("[]", "")));
    Message.Builder prize =
        DynamicMessage.newBuilder(
            FileDescriptor.buildFrom(file.build(), new FileDescriptor[0]).getMessageTypes().get(0));
    TextFormat.merge(text, prize);
    return prize.build();
  }

  private static byte[] sent(Codec<Message> codec, Message message) {
    return PayloadType.withLegend(codec, Value.encode(codec, message)).bytes();
  }

  private static byte[] sent(String gold) throws Exception {
    String text = "purses {} purses { gold: '501' } purses { gold: '7' }";
    Message prize = prize(gold, gold.equals("STRING") ? text : text.replace("'", ""));
    return sent(ProtobufCodec.of(prize), prize);
  }

  private static Message read(String gold, byte[] bytes) throws Exception {
    return Value.of(bytes).decodeWhole(ProtobufCodec.of(prize(gold, "")));
  }

  @ParameterizedTest
  @CsvSource({
    "INT64,SINT64",
    "SINT32,UINT32",
    "FIXED64,DOUBLE",
    "FLOAT,SFIXED32",
    "INT64[],SINT64[]",
    "INT64,SINT64[]",
    "FIXED64[],FIXED32[]",
    "INT32[],BYTES",
    "STRING,INT32[]"
  })
  void aTypeThatReadsTheSameBytesOtherwiseIsRefused(String writer, String reader) throws Exception {
    byte[] bytes = sent(writer);
    assertThatThrownBy(() -> read(reader, bytes))
        .hasMessageContainingAll("Purse.gold", "another sense");
  }

  @ParameterizedTest
  @CsvSource({
    "INT32,INT64",
    "STRING,BYTES",
    "SINT32,SINT64",
    "INT64,UINT64[]",
    "FIXED32[],SFIXED32[]"
  })
  void aWiderTypeReadsIt(String writer, String reader) throws Exception {
    assertThat(read(reader, sent(writer)).toString()).containsSubsequence("501", "7");
  }

  @Test
  void whatAnEarlierReleaseWroteHasNoMarksAndReads() throws Exception {
    Message prize = prize("SINT64", "purses { gold: -3 }");
    assertThat(read("SINT64", prize.toByteArray()).toString()).isEqualTo(prize.toString());
  }

  @Test
  void theStoredFormatIsUnchanged() throws Exception {
    assertThat(HexFormat.of().formatHex(sent("SINT64")))
        .isEqualTo("92808000001205888000ea071202080e");
    assertThat(HexFormat.of().formatHex(sent("FIXED32[]")))
        .isEqualTo("928080000012088a008400f501000012060a0407000000");
  }

  /** This is an open bug. */
  @Test
  void whatAnAnyHoldsHasNoMarks() throws Exception {
    Message prize = prize("INT64", "purses { gold: 501 }");
    Message zigzag = prize("SINT64", "");
    byte[] bytes =
        sent(ProtobufCodec.of(Any.getDefaultInstance(), List.of(prize)), Any.pack(prize));
    Any read =
        Value.of(bytes).decodeWhole(ProtobufCodec.of(Any.getDefaultInstance(), List.of(zigzag)));
    assertThat(zigzag.getParserForType().parseFrom(read.getValue()).toString())
        .as("This now holds, so take it off the known issues: another encoding is refused")
        .contains("-251");
  }

  @Test
  void anyParserReadsTheSameMessage() throws Exception {
    Message tree =
        TextFormat.parse(
            "fields { key: 'a' value { list_value { values { number_value: 0 } values { bool_value: true } } } }",
            Struct.class);
    Message packed = Any.pack(Int64Value.of(5));
    for (Message each : List.of(tree, packed, FieldDescriptorProto.getDescriptor().toProto())) {
      Codec<Message> codec = ProtobufCodec.of(each, List.of(Int64Value.getDefaultInstance()));
      byte[] bytes = sent(codec, each);
      assertThat(each.getParserForType().parseFrom(bytes)).isEqualTo(each);
      assertThat(Value.of(bytes).decodeWhole(codec)).isEqualTo(each);
    }
  }
}
