// A deploy changes a date's pattern from day first to month first. It is admitted, and reads 2
// January as 1 February. With "control", the date is 1 January.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class ChangedDatePatternSwapsDayAndMonth {
  public static class Old {
    record Player(@JsonFormat(pattern = "dd/MM/yyyy") LocalDate bannedUntil) {}

    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Player ada =
          args.length == 0
              ? new Player(LocalDate.of(2027, 1, 2))
              : new Player(LocalDate.of(2027, 1, 1));
      member.table("player", Codecs.json(Player.class)).put("ada", ada);
      Service.serve(member, line -> ada);
    }
  }

  record Player(@JsonFormat(pattern = "MM/dd/yyyy") LocalDate bannedUntil) {}

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Service old = new Service(Old.class, args);
              Leasehold member = Service.join()) {
            String written = old.ask("");
            Codec<Player> codec = Codecs.json(Player.class);
            String read = Service.outcome(() -> member.table("player", codec).get("ada"));
            System.out.println(written + " reads as " + read);
            return !read.equals(written) && !read.startsWith("CodecException");
          }
        });
  }
}
