import com.google.protobuf.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A command's argument is a Protocol Buffers Any, whose listed type has a map. A gift is applied
 * through one member, and retried through another that fills the map in the other order, as a JVM
 * does that goes through a Map.of. There is no deploy. The retry throws RequestIdReusedException.
 *
 * <p>Promise: P6, "The order of fields, of a set or of a map does not matter" (the Javadoc of
 * RequestId). "Listed types are checked like nested messages" (the Javadoc of ProtobufCodec).
 *
 * <p>Cause: MessageCodec.write sorts only the outer message's maps, and Value.canonical takes an
 * Any's bytes as they are. Any.pack writes a map in the order in which it was filled.
 *
 * <p>In the control the same two messages are sent unpacked.
 */
public class RetryWithPackedMapIsCalledReused {
  static Message gift(boolean packed, String... items) {
    Struct.Builder gift = Struct.newBuilder();
    for (String item : items) gift.putFields(item, Value.newBuilder().setNumberValue(1).build());
    return packed ? Any.pack(gift.build()) : gift.build();
  }

  public static void main(String[] args) {
    boolean packed = !List.of(args).contains("control");
    Site.run(
        () -> {
          Codec<Message> codec =
              Proto.codec(gift(packed).getDefaultInstanceForType(), Struct.getDefaultInstance());
          Command<Long, Message, Long> give =
              new Command<>(
                  "give",
                  1,
                  codec,
                  Codecs.int64(),
                  (gifts, gift) -> {
                    gifts.set(gifts.get() == null ? 1 : gifts.get() + 1);
                    return gifts.get();
                  });
          Rig rig = new Rig(1, 1, 120).up();
          Table<Long> a = rig.member(give).table("gifts", Codecs.int64());
          Table<Long> b = rig.member(give).table("gifts", Codecs.int64());
          RequestId id = RequestId.of("gift-1", Instant.now());
          Object first = a.apply("ada", give, gift(packed, "sword", "potion"), id), retry;
          try {
            retry = b.apply("ada", give, gift(packed, "potion", "sword"), id);
          } catch (RequestIdReusedException | AlreadyAppliedException e) {
            retry = e;
          }
          Rig.say("expected the retry to get " + first + "; got " + retry);
          return !retry.equals(first);
        });
  }
}
