// An argument's getter stores an ignored field, differently each time, as a cipher does. Such an
// argument is compared by its other fields, so another code under the same id gets the first
// result. With "control", the field is not marked.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class ReuseWithIgnoredSecretPassesAsRetry {
  public static class Marked {
    @JsonIgnore private String code;

    @Stored(Stored.As.GETTER)
    public String getSealed() {
      return UUID.randomUUID() + code;
    }

    public void setSealed(String text) {
      code = text.substring(36);
    }
  }

  public static class Unmarked {
    private String code;

    @Stored(Stored.As.GETTER)
    public String getSealed() {
      return UUID.randomUUID() + code;
    }

    public void setSealed(String text) {
      code = text.substring(36);
    }
  }

  static <A> Long redeem(Leasehold member, Class<A> type, String code, RequestId id)
      throws Exception {
    A voucher = type.getConstructor().newInstance();
    type.getDeclaredField("code").set(voucher, code);
    Command<Long, A, Long> redeem =
        new Command<>("redeem", 1, Codecs.json(type), Codecs.int64(), (gold, given) -> 1L);
    return member.table("gold", Codecs.int64()).apply("ada", redeem, voucher, id);
  }

  public static void main(String[] args) {
    Class<?> type = args.length > 0 ? Unmarked.class : Marked.class;
    Service.check(
        () -> {
          try (Leasehold member = Service.join()) {
            RequestId id = RequestId.of("order-1", Instant.now());
            redeem(member, type, "SPRING", id);
            String second = Service.outcome(() -> redeem(member, type, "AUTUMN", id));
            System.out.println("the other code gave " + second);
            return second.equals("1");
          }
        });
  }
}
