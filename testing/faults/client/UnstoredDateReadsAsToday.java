// A pass keeps the time of its making in a private field with no getter, and its creator demands an
// argument. The write is acknowledged without that time, so each read gives its own. Seconds stand
// in for LocalDate.now(). With "control", the creator does without its argument, and is refused.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.Instant;

public class UnstoredDateReadsAsToday {
  static boolean control;

  public static class Pass {
    public final String kind;
    private long bought = Instant.now().getEpochSecond();

    @JsonCreator
    Pass(@JsonProperty("kind") String kind) {
      if (kind == null && !control) throw new IllegalArgumentException("a pass has a kind");
      this.kind = kind;
    }
  }

  public static void main(String[] args) {
    control = args.length > 0;
    Service.check(
        () -> {
          try (Leasehold member = Service.join()) {
            Table<Pass> passes = member.table("pass", Codecs.json(Pass.class));
            // A write during which the second changes is refused.
            for (int i = 0; i < 10; i++) {
              Pass pass = new Pass("gold");
              try {
                passes.put("ada", pass);
              } catch (CodecException refused) {
                continue;
              }
              Rig.sleep(2000);
              long read = passes.get("ada").bought;
              System.out.println("wrote " + pass.bought + ", reads " + read);
              return read != pass.bought;
            }
            return false;
          }
        });
  }
}
