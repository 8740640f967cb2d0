// A converter goes by a class's place in a list. A build with another order is admitted, and
// reads 30 as 31. With "control", the order stays.
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.deser.std.*;
import com.fasterxml.jackson.databind.module.*;
import com.fasterxml.jackson.databind.ser.std.*;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.leasehold.*;
import java.io.*;
import java.util.*;

public class ReorderedClassesGoUnnoticed {
  record Purse(Long gold) {}

  record Coin() {}

  record Gem() {}

  static class Out extends StdConverter<Long, String> {
    final List<Class<?>> units;

    Out(List<Class<?>> units) {
      this.units = units;
    }

    @Override
    public String convert(Long gold) {
      return "" + (gold + units.indexOf(Coin.class));
    }
  }

  static class In extends StdConverter<String, Long> {
    final List<Class<?>> units;

    In(List<Class<?>> units) {
      this.units = units;
    }

    @Override
    public Long convert(String text) {
      return Long.parseLong(text) - units.indexOf(Coin.class);
    }
  }

  public static class Build {
    public static void main(String[] args) throws IOException {
      List<Class<?>> units =
          args[0].equals("gem") ? List.of(Gem.class, Coin.class) : List.of(Coin.class, Gem.class);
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
          try (Service older = new Service(Build.class, "gem");
              Service newer = new Service(Build.class, args.length > 0 ? "gem" : "coin")) {
            System.out.println("the old build writes " + older.ask("put"));
            String read = newer.ask("get");
            System.out.println("the new build reads " + read);
            return read.equals("31");
          }
        });
  }
}
