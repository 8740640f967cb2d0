// An argument's own codec writes other bytes each time, as a cipher does, and the argument has a
// part
// of the JDK's that reflection cannot read. Its true retry is called reused. With "control", the
// bytes
// are the same each time.
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class SealedRetryIsCalledReused {
  static class Search extends EventObject {
    final String names;

    Search(String names) {
      super("shop");
      this.names = names;
    }
  }

  public static void main(String[] args) {
    Codec<Search> sealed =
        new Codec<>() {
          public byte[] encode(Search search) {
            return ((args.length > 0 ? new UUID(0, 0) : UUID.randomUUID()) + search.names)
                .getBytes();
          }

          public Search decode(byte[] bytes) {
            return new Search(new String(bytes).substring(36));
          }
        };
    Command<Long, Search, Long> sell =
        new Command<>("sell", 1, sealed, Codecs.int64(), (gold, given) -> 1L);
    Service.check(
        () -> {
          try (Leasehold member = Service.join(sell)) {
            Table<Long> gold = member.table("gold", Codecs.int64());
            RequestId id = RequestId.of("order-1", Instant.now());
            gold.apply("ada", sell, new Search("rusty"), id);
            String retry = Service.outcome(() -> gold.apply("ada", sell, new Search("rusty"), id));
            System.out.println("the retry gave " + retry);
            return retry.startsWith("RequestIdReusedException");
          }
        });
  }
}
