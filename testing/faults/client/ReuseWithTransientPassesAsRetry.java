// An argument's own codec stores a transient field. Another code under the same id gets the first
// result.
// With "control", a plain field holds the code too.
import dev.leasehold.*;
import java.time.*;

public class ReuseWithTransientPassesAsRetry {
  static boolean control;

  static class Voucher {
    final String plain;
    final transient String code;

    Voucher(String code) {
      plain = control ? code : null;
      this.code = code;
    }
  }

  public static void main(String[] args) {
    control = args.length > 0;
    Codec<Voucher> codec =
        new Codec<>() {
          public byte[] encode(Voucher voucher) {
            return voucher.code.getBytes();
          }

          public Voucher decode(byte[] bytes) {
            return new Voucher(new String(bytes));
          }
        };
    Command<Long, Voucher, Long> redeem =
        new Command<>("redeem", 1, codec, Codecs.int64(), (gold, given) -> 1L);
    Service.check(
        () -> {
          try (Leasehold member = Service.join(redeem)) {
            Table<Long> gold = member.table("gold", Codecs.int64());
            RequestId id = RequestId.of("order-1", Instant.now());
            gold.apply("ada", redeem, new Voucher("SPRING"), id);
            String second =
                Service.outcome(() -> gold.apply("ada", redeem, new Voucher("AUTUMN"), id));
            System.out.println("the other code gave " + second);
            return second.equals("1");
          }
        });
  }
}
