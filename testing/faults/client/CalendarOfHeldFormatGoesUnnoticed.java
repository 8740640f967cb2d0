// A held SimpleDateFormat gets a locale with another calendar. The build is admitted, and reads
// 2020 as 1477. With "control", the locale stays, and with "0.9.0" both run on that release.
import com.fasterxml.jackson.core.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.module.*;
import dev.leasehold.*;
import java.io.*;
import java.text.*;
import java.util.*;

public class CalendarOfHeldFormatGoesUnnoticed {
  public static class Build {
    record Hand(Date since) {}

    static class Out extends JsonSerializer<Date> {
      final DateFormat format;

      Out(DateFormat format) {
        this.format = format;
      }

      @Override
      public synchronized void serialize(Date date, JsonGenerator out, SerializerProvider provider)
          throws IOException {
        out.writeString(format.format(date));
      }
    }

    static class In extends JsonDeserializer<Date> {
      final DateFormat format;

      In(DateFormat format) {
        this.format = format;
      }

      @Override
      public synchronized Date deserialize(JsonParser in, DeserializationContext context)
          throws IOException {
        return format.parse(in.getText(), new ParsePosition(0));
      }
    }

    static DateFormat format(String locale) {
      return new SimpleDateFormat("yyyy-MM-dd HH:mm:ss", Locale.forLanguageTag(locale));
    }

    public static void main(String[] args) {
      ObjectMapper mapper =
          new ObjectMapper()
              .registerModule(
                  new SimpleModule()
                      .addSerializer(Date.class, new Out(format(args[1])))
                      .addDeserializer(Date.class, new In(format(args[1]))));
      Builds.main(
          member -> {
            var hands = member.table("hand", Codecs.json(mapper, Hand.class));
            if (args[0].equals("put")) hands.put("ada", new Hand(new Date(1_600_000_000_000L)));
            return hands.get("ada").since().toInstant().toString().substring(0, 4);
          });
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          boolean control = List.of(args).contains("control");
          Builds.require("2020", Builds.run(Builds.NOW, Build.class, "put", "en-US"));
          return Builds.run(Builds.NOW, Build.class, "get", control ? "en-US" : "th-TH")
              .equals("1477");
        });
  }
}
