import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.leasehold.*;
import dev.leasehold.testkit.EmbeddedCluster;
import java.io.IOException;
import java.lang.reflect.Method;

/**
 * A deserializer names a class whose getter leads to classes of the JDK that lead back to
 * themselves, as one that publishes Spring's events does. Opening its table overflowed the stack.
 *
 * <p>Cause: FormSurvey visited a library's class wherever it stood.
 *
 * <p>In the control, the deserializer names a class with no such getter.
 */
public class CircularClassOverflowsStack {
  record Item(String id) {}

  static final class Listener {
    Method callback;

    public Method getCallback() {
      return callback;
    }
  }

  static final class Note {
    public String text;
  }

  static final class CircularReader extends JsonDeserializer<Item> {
    @Override
    public Item deserialize(JsonParser in, DeserializationContext all) throws IOException {
      JsonNode item = in.readValueAsTree();
      if (item.has("more")) all.readTreeAsValue(item.get("more"), Listener.class);
      return new Item(item.get("id").asText());
    }
  }

  static final class PlainReader extends JsonDeserializer<Item> {
    @Override
    public Item deserialize(JsonParser in, DeserializationContext all) throws IOException {
      JsonNode item = in.readValueAsTree();
      if (item.has("more")) all.readTreeAsValue(item.get("more"), Note.class);
      return new Item(item.get("id").asText());
    }
  }

  public static void main(String[] args) {
    SimpleModule module =
        new SimpleModule()
            .addDeserializer(
                Item.class, args.length > 0 ? new PlainReader() : new CircularReader());
    int exit = 2;
    try {
      Leasehold member = EmbeddedCluster.start().member();
      Table<Item> items =
          member.table("item", Codecs.json(new ObjectMapper().registerModule(module), Item.class));
      items.put("ada", new Item("sword"));
      exit = items.get("ada").id().equals("sword") ? 0 : 2;
    } catch (StackOverflowError e) {
      System.out.println("FAULT: expected the table to open; got " + e);
      exit = 1;
    } catch (RuntimeException e) {
      e.printStackTrace(System.out);
    }
    Runtime.getRuntime().halt(exit);
  }
}
