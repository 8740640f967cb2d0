// One order is tried at an old instance, and retried after a deploy. The retry is told that its id
// was used with other arguments ("Fix the caller"), and not that it is a retry or unverified.
//   serial:  a generic codec of the service's own (Java's serialization; Gson's TypeAdapter and
//            Jackson's TypeReference do the same), and the new build sets an added field
//   builder: JSON, and a builder's limit goes from 10 to 20
//   packed:  Protocol Buffers, and a repeated field gains [packed = true], which changes no content
// With "control" the deploy changes nothing.
//
// Promise: P6; guide.md: a call that differs only "in a field that one build lacks or fills
// otherwise" throws UnverifiedRetryException. A packed message is equal, and should get its result.
// Cause: ArgumentForm.ofOwn never looks at the argument's own class, so the formats seem equal.
// FillingCode and AdjustedFields ignore a builder's code. And RetryCheck.compare says OTHER for any
// two messages with equal field numbers and other bytes, without parsing them.
import java.nio.file.*;
import java.util.*;

public class TrueRetryIsCalledReused {
  static final Map<String, String> TYPES =
      Map.of(
          "serial",
          """
          record Order(int count«|, String channel») implements Serializable {}
          static class Serial<T> implements Codec<T> {
            public byte[] encode(T value) {
              var bytes = new ByteArrayOutputStream();
              try (var out = new ObjectOutputStream(bytes)) { out.writeObject(value); }
              catch (IOException e) { throw new UncheckedIOException(e); }
              return bytes.toByteArray();
            }
            public T decode(byte[] bytes) {
              try { return (T) new ObjectInputStream(new ByteArrayInputStream(bytes)).readObject(); }
              catch (Exception e) { throw new IllegalStateException(e); }
            }
          }
          static Order order() { return new Order(5«|, "web"»); }
          static Codec<?> codec(Object order) { return new Serial<Order>(); }
          """,
          "builder",
          """
          @JsonDeserialize(builder = Builder.class)
          static class Order {
            private final int count;
            Order(int count) { this.count = count; }
            public int getCount() { return count; }
          }
          static class Builder {
            int count;
            public Builder withCount(int asked) { count = Math.min(asked, «10|20»); return this; }
            public Order build() { return new Order(count); }
          }
          static Order order() { return new Builder().withCount(50).build(); }
          static Codec<?> codec(Object order) { return Codecs.json(Order.class); }
          """,
          "packed",
          """
          static Object order() throws Exception {
            var file = FileDescriptorProto.newBuilder();
            file.addMessageTypeBuilder().setName("Order").addFieldBuilder().setName("items").setNumber(1)
                .setType(FieldDescriptorProto.Type.TYPE_INT32).setLabel(FieldDescriptorProto.Label.LABEL_REPEATED)
                .getOptionsBuilder().setPacked(«false|true»);
            var type = Descriptors.FileDescriptor.buildFrom(file.build(), new Descriptors.FileDescriptor[0])
                .getMessageTypes().get(0);
            return DynamicMessage.newBuilder(type).setField(type.getFields().get(0), List.of(3, 4)).build();
          }
          static Codec<?> codec(Object order) {
            return dev.leasehold.protobuf.ProtobufCodec.of(((DynamicMessage) order).getDefaultInstanceForType());
          }
          """);
  static final String GAME =
      """
      import com.google.protobuf.*;
      import com.google.protobuf.DescriptorProtos.*;
      import java.io.*;
      public class Game {
        TYPES
        public static void main(String[] args) throws Exception {
          Object order = order();
          var buy = new Command<Long, Object, Long>("buy", 1, (Codec<Object>) codec(order), Codecs.int64(),
              (orders, unused) -> {
                orders.set(orders.get() == null ? 1 : orders.get() + 1);
                return orders.get();
              });
          Leasehold member = Edition.join(buy);
          Table<Long> orders = member.table("orders", Codecs.int64());
          RequestId id = RequestId.of("order-1", Instant.ofEpochSecond(Long.getLong("at")));
          Edition.serve(member, words -> orders.apply("ada", buy, order, id));
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String kind = Arrays.stream(args).filter(TYPES::containsKey).findAny().orElse("serial");
          Path module = Files.createTempDirectory("protobuf");
          Rig.sh(
              "javac -proc:none -nowarn -d %s -cp %s $(find leasehold-protobuf/src/main -name '*.java')"
                  .formatted(module, Rig.CP));
          String both = GAME.replace("TYPES", TYPES.get(kind)), jars = module + ":" + Rig.CP;
          String choice = "«(.*?)\\|(.*?)»", at = "-Dat=" + System.currentTimeMillis() / 1000;
          var old = new Edition(both.replaceAll(choice, "$1"), jars).start("old", at);
          old.require("buy", "1");
          old.stop();
          String answer =
              new Edition(both.replaceAll(choice, control ? "$1" : "$2"), jars)
                  .start("new", at)
                  .ask("buy");
          return Edition.verdict(answer.startsWith("RequestIdReused"), "1 or unverified", answer);
        });
  }
}
