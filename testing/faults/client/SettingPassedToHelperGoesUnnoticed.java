// A converter passes its list of units to a helper, and another helper fills a list that it is
// given. The units then count as a cache, so a build with other units is admitted, and reads 30 as
// 3. With "control", the units stay.
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.deser.std.*;
import com.fasterxml.jackson.databind.module.*;
import com.fasterxml.jackson.databind.ser.std.*;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.leasehold.*;
import java.io.*;
import java.util.*;

public class SettingPassedToHelperGoesUnnoticed {
  record Purse(Long gold) {}

  static List<Long> firstInto(List<Long> found, List<Long> units) {
    found.add(units.get(0));
    return found;
  }

  static class Out extends StdConverter<Long, String> {
    final List<Long> units;

    Out(List<Long> units) {
      this.units = units;
    }

    @Override
    public String convert(Long gold) {
      return "" + gold * firstInto(new ArrayList<>(), units).get(0);
    }
  }

  static class In extends StdConverter<String, Long> {
    final List<Long> units;

    In(List<Long> units) {
      this.units = units;
    }

    @Override
    public Long convert(String text) {
      return Long.parseLong(text) / firstInto(new ArrayList<>(), units).get(0);
    }
  }

  public static class Build {
    public static void main(String[] args) throws IOException {
      List<Long> units = List.of(Long.parseLong(args[0]));
      ObjectMapper mapper =
          new ObjectMapper()
              .registerModule(
                  new SimpleModule()
                      .addSerializer(Long.class, new StdDelegatingSerializer(new Out(units)))
                      .addDeserializer(Long.class, new StdDelegatingDeserializer<>(new In(units))));
      Leasehold member = Service.join();
      Service.serve(
          member,
          call -> {
            Table<Purse> purses = member.table("purse", Codecs.json(mapper, Purse.class));
            if (call.equals("put")) purses.put("ada", new Purse(30L));
            return purses.get("ada").gold();
          });
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Service older = new Service(Build.class, "100");
              Service newer = new Service(Build.class, args.length > 0 ? "100" : "1000")) {
            System.out.println("the old build writes " + older.ask("put"));
            String read = newer.ask("get");
            System.out.println("the new build reads " + read);
            return read.equals("3");
          }
        });
  }
}
