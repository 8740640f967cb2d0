// A deploy changes the time zone in an Instant's @JsonFormat. It is admitted, and reads each stored
// time nine hours early. With "control", the time is null.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class ChangedTimeZoneShiftsInstant {
  public static class Old {
    record Player(
        @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss", timezone = "UTC") Instant bannedUntil) {}

    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Player ada =
          args.length == 0 ? new Player(Instant.ofEpochSecond(1_800_000_000)) : new Player(null);
      member.table("player", Codecs.json(Player.class)).put("ada", ada);
      Service.serve(member, line -> ada);
    }
  }

  record Player(
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss", timezone = "Asia/Tokyo") Instant bannedUntil) {}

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
