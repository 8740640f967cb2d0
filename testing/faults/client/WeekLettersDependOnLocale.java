// A date's @JsonFormat has the letter Y or e, and no locale. An American process stores one of the
// year's last days, and a German one cannot read it. With "control", both are American.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class WeekLettersDependOnLocale {
  public record Pass(@JsonFormat(pattern = "YYYY-MM-dd") Date until) {}

  public record Raid(@JsonFormat(pattern = "yyyy-MM-dd e") LocalDate day) {}

  static final Pass PASS = new Pass(Date.from(Instant.parse("2026-12-27T00:00:00Z")));
  static final Raid RAID = new Raid(LocalDate.of(2026, 12, 27));

  public static class Reader {
    public static void main(String[] args) throws Exception {
      Locale.setDefault(args.length > 0 ? Locale.US : Locale.GERMANY);
      Leasehold member = Service.join();
      Service.serve(
          member,
          name -> {
            Object value = name.equals("Pass") ? PASS : RAID;
            return value.equals(member.table(name, Codecs.json(value.getClass())).get("ada"));
          });
    }
  }

  static <T> boolean isLost(Leasehold member, Service reader, Class<T> type, T value)
      throws Exception {
    String name = type.getSimpleName();
    try {
      member.table(name, Codecs.json(type)).put("ada", value);
    } catch (CodecException refused) {
      System.out.println(name + " is refused: " + refused.getMessage());
      return false;
    }
    String same = reader.ask(name);
    System.out.println(name + " reads back: " + same);
    return !same.equals("true");
  }

  public static void main(String[] args) {
    Locale.setDefault(Locale.US);
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service reader = new Service(Reader.class, args)) {
            return isLost(member, reader, Pass.class, PASS)
                | isLost(member, reader, Raid.class, RAID);
          }
        });
  }
}
