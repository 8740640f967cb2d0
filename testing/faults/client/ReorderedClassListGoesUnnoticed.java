// A converter stores an item as the place of its class in a list, which it finds with a loop. A
// build
// with another order is admitted, and reads a sword as a shield. With "control", the order stays.
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.deser.std.*;
import com.fasterxml.jackson.databind.module.*;
import com.fasterxml.jackson.databind.ser.std.*;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.leasehold.*;
import java.util.*;

public class ReorderedClassListGoesUnnoticed {
  public interface Item {}

  public record Sword() implements Item {}

  public record Shield() implements Item {}

  record Hand(Item item) {}

  static class Out extends StdConverter<Item, Integer> {
    final List<Class<? extends Item>> kinds;

    Out(List<Class<? extends Item>> kinds) {
      this.kinds = kinds;
    }

    @Override
    public Integer convert(Item item) {
      int place = 0;
      while (!kinds.get(place).isInstance(item)) place++;
      return place;
    }
  }

  static class In extends StdConverter<Integer, Item> {
    final List<Class<? extends Item>> kinds;

    In(List<Class<? extends Item>> kinds) {
      this.kinds = kinds;
    }

    @Override
    public Item convert(Integer place) {
      try {
        return kinds.get(place).getConstructor().newInstance();
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  public static class Build {
    public static void main(String[] args) {
      List<Class<? extends Item>> kinds =
          args[0].equals("reordered")
              ? List.of(Shield.class, Sword.class)
              : List.of(Sword.class, Shield.class);
      ObjectMapper mapper =
          new ObjectMapper()
              .registerModule(
                  new SimpleModule()
                      .addSerializer(Item.class, new StdDelegatingSerializer(new Out(kinds)))
                      .addDeserializer(Item.class, new StdDelegatingDeserializer<>(new In(kinds))));
      Builds.main(
          member -> {
            Table<Hand> hands = member.table("hand", Codecs.json(mapper, Hand.class));
            if (args[0].equals("put")) hands.put("ada", new Hand(new Sword()));
            return hands.get("ada").item();
          });
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          Builds.require("Sword[]", Builds.run(Builds.NOW, Build.class, "put"));
          return Builds.run(Builds.NOW, Build.class, args.length > 0 ? "same" : "reordered")
              .equals("Shield[]");
        });
  }
}
