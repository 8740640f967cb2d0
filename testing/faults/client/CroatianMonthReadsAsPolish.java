// A date's @JsonFormat has a month's name and no locale. A Croatian process stores a day in
// October,
// and a Polish one reads it as November. With "control", both are Polish.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class CroatianMonthReadsAsPolish {
  public record Pass(@JsonFormat(pattern = "d MMMM yyyy") LocalDate until) {}

  static final Pass PASS = new Pass(LocalDate.of(2027, 10, 7));

  public static class Writer {
    public static void main(String[] args) throws Exception {
      Locale.setDefault(Locale.forLanguageTag(args.length > 0 ? "pl" : "hr"));
      Leasehold member = Service.join();
      Service.serve(
          member,
          key -> {
            member.table("pass", Codecs.json(Pass.class)).put(key, PASS);
            return "stored";
          });
    }
  }

  public static void main(String[] args) {
    Locale.setDefault(Locale.forLanguageTag("pl"));
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service writer = new Service(Writer.class, args)) {
            if (!writer.ask("ada").equals("stored")) return false;
            Pass read = member.table("pass", Codecs.json(Pass.class)).get("ada");
            System.out.println(PASS + " reads as " + read);
            return !read.equals(PASS);
          }
        });
  }
}
