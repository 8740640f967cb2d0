import com.fasterxml.jackson.annotation.*;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.leasehold.*;
import java.io.IOException;

// A field's own serializer hands Jackson a class that only Jackson can read, and that leaves out
// its default. The table's entry has no line for it, so a build with another default is admitted,
// and reads 3 as 5. With "control", the wand has 4 charges.
public class DefaultBehindSerializerChanges {
  static class Passing extends JsonSerializer<Object> {
    public void serialize(Object value, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      provider.defaultSerializeValue(value, json);
    }
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static class OldWand {
    @JsonSetter(nulls = Nulls.SKIP)
    public int charges = 3;
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static class NewWand {
    @JsonSetter(nulls = Nulls.SKIP)
    public int charges = 5;
  }

  record Old(@JsonSerialize(using = Passing.class) OldWand wand) {}

  record New(@JsonSerialize(using = Passing.class) NewWand wand) {}

  public static void main(String[] args) {
    OldWand wand = new OldWand();
    wand.charges += args.length;
    Service.check(
        () -> {
          try (Leasehold old = Service.join();
              Leasehold member = Service.join()) {
            old.table("player", Codecs.json(Old.class)).put("ada", new Old(wand));
            String read =
                Service.outcome(
                    () -> member.table("player", Codecs.json(New.class)).get("ada").wand.charges);
            System.out.println(wand.charges + " reads as " + read);
            return read.equals("5");
          }
        });
  }
}
