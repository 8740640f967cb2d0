// A serializer adds a week's label for people, in the machine's locale, which nothing reads back.
// The same build is refused on a machine with another locale. With "control", the locale stays,
// and with "0.9.0" both run on that release.
import com.fasterxml.jackson.core.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.module.*;
import dev.leasehold.*;
import java.io.*;
import java.time.*;
import java.time.format.*;
import java.util.*;

public class MachineLocaleRefusesRestart {
  public static class Build {
    record Hand(LocalDate since) {}

    static class Out extends JsonSerializer<LocalDate> {
      final DateTimeFormatter label = DateTimeFormatter.ofPattern("'week' w");

      @Override
      public void serialize(LocalDate day, JsonGenerator out, SerializerProvider provider)
          throws IOException {
        out.writeString(day + " " + label.format(day));
      }
    }

    static class In extends JsonDeserializer<LocalDate> {
      @Override
      public LocalDate deserialize(JsonParser in, DeserializationContext context)
          throws IOException {
        return LocalDate.parse(in.getText().substring(0, 10));
      }
    }

    public static void main(String[] args) {
      ObjectMapper mapper =
          new ObjectMapper()
              .registerModule(
                  new SimpleModule()
                      .addSerializer(LocalDate.class, new Out())
                      .addDeserializer(LocalDate.class, new In()));
      Builds.main(
          member -> {
            var hands = member.table("hand", Codecs.json(mapper, Hand.class));
            if (args[0].equals("put")) hands.put("ada", new Hand(LocalDate.of(2020, 6, 10)));
            return hands.get("ada").since();
          });
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          boolean control = List.of(args).contains("control");
          Builds.OPTIONS.addAll(List.of("-Duser.language=en", "-Duser.country=US"));
          Builds.require("2020-06-10", Builds.run(Builds.NOW, Build.class, "put"));
          if (!control) Builds.OPTIONS.add("-Duser.country=GB");
          return !Builds.run(Builds.NOW, Build.class, "get").equals("2020-06-10");
        });
  }
}
