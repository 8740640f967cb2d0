// A catalogue numbers its items in the order of a setting, and values store the number. A process
// with another order is admitted, and reads a sword as a shield. With "control", the order stays.
import com.fasterxml.jackson.core.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.annotation.*;
import dev.leasehold.*;
import java.io.*;
import java.util.*;

public class RenumberedCatalogueGoesUnnoticed {
  record Item(int code, String name) {
    static final Map<Integer, Item> BY_CODE = new HashMap<>();
  }

  public static class Out extends JsonSerializer<Item> {
    @Override
    public void serialize(Item item, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      out.writeNumber(item.code);
    }
  }

  public static class In extends JsonDeserializer<Item> {
    @Override
    public Item deserialize(JsonParser in, DeserializationContext unused) throws IOException {
      return Item.BY_CODE.get(in.getIntValue());
    }
  }

  record Hand(@JsonSerialize(using = Out.class) @JsonDeserialize(using = In.class) Item item) {}

  public static class Shop {
    public static void main(String[] args) {
      for (String name : args[0].split(",")) {
        int code = Item.BY_CODE.size();
        Item.BY_CODE.put(code, new Item(code, name));
      }
      Builds.main(
          member -> {
            var hands = member.table("hand", Codecs.json(Hand.class));
            if (args.length > 1) hands.put("ada", new Hand(Item.BY_CODE.get(0)));
            return hands.get("ada").item().name();
          });
    }
  }

  public static void main(String[] args) {
    String next = args.length > 0 ? "sword,shield" : "shield,sword";
    Service.check(
        () -> {
          Builds.require("sword", Builds.run(Builds.NOW, Shop.class, "sword,shield", "put"));
          return Builds.run(Builds.NOW, Shop.class, next).equals("shield");
        });
  }
}
