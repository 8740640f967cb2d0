// A serializer takes one entry from the service's settings, which also name the instance. The whole
// map is in the field's form, so the same build is refused under another name. With "control", both
// instances have one name.
import com.fasterxml.jackson.core.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.module.*;
import dev.leasehold.*;
import java.io.*;
import java.util.*;

public class SettingOfOneProcessRefusesRestart {
  record Purse(Long gold) {}

  static class Out extends JsonSerializer<Long> {
    final Map<String, String> settings;

    Out(Map<String, String> settings) {
      this.settings = settings;
    }

    @Override
    public void serialize(Long gold, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      out.writeString(settings.get("format").formatted(gold));
    }
  }

  public static class Instance {
    public static void main(String[] args) throws IOException {
      Out out = new Out(Map.of("format", "%d", "instance", args[0]));
      ObjectMapper mapper =
          new ObjectMapper().registerModule(new SimpleModule().addSerializer(Long.class, out));
      Leasehold member = Service.join();
      Service.serve(
          member, key -> member.table("purse", Codecs.json(mapper, Purse.class)).get(key));
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Service first = new Service(Instance.class, "a");
              Service second = new Service(Instance.class, args.length > 0 ? "a" : "b")) {
            System.out.println("the first instance reads " + first.ask("ada"));
            String read = second.ask("ada");
            System.out.println("the second reads " + read);
            return read.contains("cannot use the table");
          }
        });
  }
}
