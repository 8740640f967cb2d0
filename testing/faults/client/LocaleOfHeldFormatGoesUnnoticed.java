// A converter holds a format of weeks. A build that gives it another locale is admitted, and
// reads day 30 as 31. With "control", the locale stays.
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.deser.std.*;
import com.fasterxml.jackson.databind.module.*;
import com.fasterxml.jackson.databind.ser.std.*;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.leasehold.*;
import java.io.*;
import java.time.*;
import java.time.format.*;
import java.util.*;

public class LocaleOfHeldFormatGoesUnnoticed {
  record Visit(Long day) {}

  static class Out extends StdConverter<Long, String> {
    final DateTimeFormatter format;

    Out(DateTimeFormatter format) {
      this.format = format;
    }

    @Override
    public String convert(Long day) {
      return format.format(LocalDate.ofEpochDay(day));
    }
  }

  static class In extends StdConverter<String, Long> {
    final DateTimeFormatter format;

    In(DateTimeFormatter format) {
      this.format = format;
    }

    @Override
    public Long convert(String text) {
      return LocalDate.parse(text, format).toEpochDay();
    }
  }

  public static class Build {
    public static void main(String[] args) throws IOException {
      DateTimeFormatter format =
          DateTimeFormatter.ofPattern("YYYY-ww-e", Locale.forLanguageTag(args[0]));
      ObjectMapper mapper =
          new ObjectMapper()
              .registerModule(
                  new SimpleModule()
                      .addSerializer(Long.class, new StdDelegatingSerializer(new Out(format)))
                      .addDeserializer(
                          Long.class, new StdDelegatingDeserializer<>(new In(format))));
      Leasehold member = Service.join();
      Service.serve(
          member,
          call -> {
            Table<Visit> visits = member.table("visit", Codecs.json(mapper, Visit.class));
            if (call.equals("put")) visits.put("ada", new Visit(30L));
            return visits.get("ada").day();
          });
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Service older = new Service(Build.class, "en-US");
              Service newer = new Service(Build.class, args.length > 0 ? "en-US" : "fr-FR")) {
            System.out.println("the old build writes " + older.ask("put"));
            String read = newer.ask("get");
            System.out.println("the new build reads " + read);
            return read.equals("31");
          }
        });
  }
}
