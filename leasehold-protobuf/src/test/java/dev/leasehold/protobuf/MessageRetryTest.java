package dev.leasehold.protobuf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Any;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.UnverifiedRetryException;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a call under a used id hears when its argument is a message. */
class MessageRetryTest {
  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Leasehold member = cluster.member();
  private final RequestId order = RequestId.of("order", Instant.now());

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void thePackedMapsOrderDoesNotMatter() {
    for (String item : List.of("sword", "x".repeat(2000))) {
      String key = "k" + item.length();
      give(key, packed(item, "potion"));
      assertThat(give(key, packed("potion", item))).isEqualTo(7);
      assertThatThrownBy(() -> give(key, packed(item, "bow")))
          .isInstanceOf(RequestIdReusedException.class);
    }
  }

  @Test
  void aFieldThatOneBuildLacksProvesNothing() throws Exception {
    List<Message> builds = List.of(deposit(5), deposit(5, 1));
    for (int first = 0; first < 2; first++) {
      String key = "k" + first;
      Message retry = builds.get(1 - first);
      give(key, builds.get(first));
      assertThatThrownBy(() -> give(key, retry)).isInstanceOf(UnverifiedRetryException.class);
      for (Message other : List.of(deposit(500), deposit(500, 1))) {
        assertThatThrownBy(() -> give(key, other)).isInstanceOf(RequestIdReusedException.class);
      }
    }
  }

  private record Wrapper(Codec<Message> inner) implements Codec<Message> {
    @Override
    public byte[] encode(Message value) {
      return inner.encode(value);
    }

    @Override
    public Message decode(byte[] bytes) {
      return inner.decode(bytes);
    }
  }

  @Test
  void norDoesItBehindAnApplicationsCodecWhichGoesOnWriting() throws Exception {
    List<Message> builds = List.of(deposit(5), deposit(5, 1));
    for (int first = 0; first < 2; first++) {
      String key = "k" + first;
      Message retry = builds.get(1 - first);
      Wrapper codec = new Wrapper(codecOf(retry));
      give(key, new Wrapper(codecOf(builds.get(first))), builds.get(first));
      assertThatThrownBy(() -> give(key, codec, retry))
          .isInstanceOf(UnverifiedRetryException.class);
      assertThat(give("new " + key, codec, retry)).isEqualTo(7);
    }
  }

  @Test
  void packingAListDoesNotMatter() throws Exception {
    give("k", counts(false, 3, 4));
    assertThat(give("k", counts(true, 3, 4))).isEqualTo(7);
    assertThatThrownBy(() -> give("k", counts(true, 4, 3)))
        .isInstanceOf(RequestIdReusedException.class);
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void aLargeListThatADeployHasPacked() throws Exception {
    Integer[] many = Collections.nCopies(2000, 1).toArray(Integer[]::new);
    give("k", counts(false, many));
    assertThatThrownBy(
            () -> give("k", counts(true, many)),
            "This now holds, so take it off the known issues: it is not called another request")
        .isInstanceOf(RequestIdReusedException.class);
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void aPackedMapInAnotherOrderBehindAnApplicationsCodec() {
    Codec<Message> wrapper = new Wrapper(codecOf(Any.getDefaultInstance()));
    give("k", wrapper, packed("sword", "potion"));
    assertThatThrownBy(
            () -> give("k", wrapper, packed("potion", "sword")),
            "This now holds, so take it off the known issues: it is not called another request")
        .isInstanceOf(RequestIdReusedException.class);
  }

  private static Message counts(boolean packed, Integer... counts) throws Exception {
    FileDescriptorProto.Builder file = FileDescriptorProto.newBuilder();
    file.addMessageTypeBuilder()
        .setName("Counts")
        .addFieldBuilder()
        .setName("counts")
        .setNumber(1)
        .setType(FieldDescriptorProto.Type.TYPE_INT32)
        .setLabel(FieldDescriptorProto.Label.LABEL_REPEATED)
        .getOptionsBuilder()
        .setPacked(packed);
    Descriptor type =
        FileDescriptor.buildFrom(file.build(), new FileDescriptor[0]).getMessageTypes().get(0);
    return DynamicMessage.newBuilder(type)
        .setField(type.getFields().get(0), List.of(counts))
        .build();
  }

  private static Message packed(String... items) {
    Struct.Builder gift = Struct.newBuilder();
    for (String item : items) {
      gift.putFields(item, Value.newBuilder().setNumberValue(1).build());
    }
    return Any.pack(gift.build());
  }

  /** Returns a message of a build that has just so many fields. */
  private static Message deposit(long... fields) throws Exception {
    DescriptorProto.Builder declared = DescriptorProto.newBuilder().setName("Deposit");
    for (int number = 1; number <= fields.length; number++) {
      declared
          .addFieldBuilder()
          .setName("f" + number)
          .setNumber(number)
          .setType(FieldDescriptorProto.Type.TYPE_INT64);
    }
    FileDescriptorProto file = FileDescriptorProto.newBuilder().addMessageType(declared).build();
    Descriptor type =
        FileDescriptor.buildFrom(file, new FileDescriptor[0]).getMessageTypes().get(0);
    Message.Builder message = DynamicMessage.newBuilder(type);
    type.getFields().forEach(field -> message.setField(field, fields[field.getIndex()]));
    return message.build();
  }

  private Long give(String key, Message gift) {
    return give(key, codecOf(gift), gift);
  }

  private static Codec<Message> codecOf(Message gift) {
    return ProtobufCodec.of(gift.getDefaultInstanceForType(), List.of(Struct.getDefaultInstance()));
  }

  private Long give(String key, Codec<Message> codec, Message gift) {
    Command<Long, Message, Long> give =
        new Command<>("give", 1, codec, Codecs.int64(), (gifts, unused) -> 7L);
    return member.table("gifts", Codecs.int64()).apply(key, give, gift, order);
  }
}
