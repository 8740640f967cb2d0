import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.function.*;

/**
 * A put under a used id, of a JSON value that differs from the first in its bytes and in its
 * decoding, returns normally and is never stored. Two small cases: a map of dates in which one
 * entry goes from null to the epoch, and a class whose field has the name of a private one in its
 * parent, with the two numbers swapped. On 0.10.0 both throw RequestIdReusedException.
 *
 * <p>Promises: P1, and the guide's "with other arguments, the call throws
 * RequestIdReusedException".
 *
 * <p>Cause: RetryCheck.byContents lets an equal digest of the state outrank byValues' OTHER, even
 * where no code or cipher writes the value. Digest gives 0 to both null and Date(0), and adds up
 * fields by their bare names.
 *
 * <p>The control's second values differ in another way.
 */
public class EqualDigestPassesForRetry {
  public record Cooldowns(Map<String, Date> until) {}

  public static class Offer {
    private long amount;

    public long getPaid() {
      return amount;
    }

    public void setPaid(long given) {
      amount = given;
    }
  }

  public static class Swap extends Offer {
    private long amount;

    public long getReceived() {
      return amount;
    }

    public void setReceived(long given) {
      amount = given;
    }
  }

  static Swap swap(long paid, long received) {
    Swap swap = new Swap();
    swap.setPaid(paid);
    swap.setReceived(received);
    return swap;
  }

  public static class Service {
    public static void main(String[] args) {
      int more = Boolean.parseBoolean(args[0]) ? 1 : 0;
      Leasehold member = Leasehold.builder().coordinators("127.0.0.1:7400").start();
      boolean dates =
          isToldApart(
              member,
              Cooldowns.class,
              new Cooldowns(Collections.singletonMap("raid", null)),
              new Cooldowns(Map.of("raid", new Date(more))));
      boolean fields = isToldApart(member, Swap.class, swap(10, 500), swap(500, 10 + more));
      Runtime.getRuntime().halt(dates && fields ? 10 : 11);
    }

    static <V> boolean isToldApart(Leasehold member, Class<V> type, V first, V second) {
      Codec<V> codec = Codecs.json(type);
      Function<V, String> text = value -> new String(codec.encode(value));
      Table<V> table = member.table(type.getSimpleName(), codec);
      RequestId id = RequestId.of("save-1", Instant.now());
      table.put("ada", first, id);
      String said =
          Desk.outcome(
              () -> {
                table.put("ada", second, id);
                return "returned";
              });
      System.out.println("put " + text.apply(second) + ": " + said);
      System.out.println("  the key holds " + text.apply(table.get("ada")));
      return !said.equals("returned");
    }
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          int exit =
              new ProcessBuilder("java", "-cp", Desk.CP, Service.class.getName(), "" + desk.control)
                  .inheritIO()
                  .start()
                  .waitFor();
          Desk.need(exit == 10 || exit == 11, "the service runs");
          return exit == 11;
        });
  }
}
