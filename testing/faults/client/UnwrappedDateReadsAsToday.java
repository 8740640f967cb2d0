// A player holds a pass with @JsonUnwrapped. The pass leaves out
// its defaults, and starts at the present second, which stands in for LocalDate.now(). The write is
// acknowledged without that time, so each read gives its own. With "control" the pass is not
// unwrapped, and the write is refused.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.Instant;
import java.util.function.*;

public class UnwrappedDateReadsAsToday {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static class Pass {
    public long bought = Instant.now().getEpochSecond();
  }

  public static class Flat {
    public long gold;
    @JsonUnwrapped public Pass pass = new Pass();
  }

  public static class Nested {
    public long gold;
    public Pass pass = new Pass();
  }

  static <V> boolean drifts(Class<V> type, Supplier<V> make, ToLongFunction<V> bought) {
    try (Leasehold member = Service.join()) {
      Table<V> players = member.table("player", Codecs.json(type));
      // A write during which the second changes is refused.
      for (int i = 0; i < 10; i++) {
        V player = make.get();
        try {
          players.put("ada", player);
        } catch (CodecException refused) {
          continue;
        }
        Rig.sleep(2000);
        long read = bought.applyAsLong(players.get("ada"));
        System.out.println("wrote " + bought.applyAsLong(player) + ", reads " + read);
        return read != bought.applyAsLong(player);
      }
      System.out.println("refused");
      return false;
    }
  }

  public static void main(String[] args) {
    Service.check(
        () ->
            args.length > 0
                ? drifts(Nested.class, Nested::new, p -> p.pass.bought)
                : drifts(Flat.class, Flat::new, p -> p.pass.bought));
  }
}
