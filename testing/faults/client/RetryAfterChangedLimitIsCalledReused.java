// An argument's constructor cuts a text to a length in a static field. A deploy changes that
// length, and the very same call is then told that its id was reused. With "control", the length
// stays.
import dev.leasehold.*;
import java.time.*;

public class RetryAfterChangedLimitIsCalledReused {
  static int longest;

  public record Gift(String note) {
    public Gift {
      note = note == null ? null : note.substring(0, Math.min(note.length(), longest));
    }
  }

  public static void main(String[] args) throws Exception {
    if (args.length == 2) {
      longest = Integer.parseInt(args[1]);
      Command<Long, Gift, Long> give =
          new Command<>("give", 1, Codecs.json(Gift.class), Codecs.int64(), (gold, gift) -> 1L);
      Leasehold member = Service.join(give);
      Table<Long> gold = member.table("gold", Codecs.int64());
      Service.serve(
          member, id -> gold.apply("ada", give, new Gift("Happy birthday"), RequestId.parse(id)));
    }
    Class<?> self = RetryAfterChangedLimitIsCalledReused.class;
    Service.check(
        () -> {
          String id = RequestId.of("order-1", Instant.now()).toString();
          try (Service before = new Service(self, "serve", "5")) {
            if (!before.ask(id).equals("1")) throw new IllegalStateException("the first failed");
          }
          try (Service after = new Service(self, "serve", args.length > 0 ? "5" : "9")) {
            String retry = after.ask(id);
            System.out.println("the retry gave " + retry);
            return retry.startsWith("RequestIdReusedException");
          }
        });
  }
}
