import com.fasterxml.jackson.annotation.*;
import com.fasterxml.jackson.core.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.annotation.*;
import dev.leasehold.*;
import java.io.IOException;
import java.util.*;

/**
 * Each table holds an axe whose field "gems" is 7. An old client, which lacks that field, moves the
 * axe to another place of the value, and sends a PUT with no drop-fields. It tests "A PUT that
 * leaves out a field is refused if the key has that field set", and "the request is refused if
 * either could lose a field" of a moved object (http.md). In the control the axe stays where it is.
 */
public class MovedItemLosesItsField {
  record Item(String name, int gems) {}

  @JsonSerialize(using = Out.class)
  @JsonDeserialize(using = In.class)
  record Custom(String name, int gems) {}

  static class Out extends JsonSerializer<Custom> {
    public void serialize(Custom item, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      out.writeStartObject();
      out.writeStringField("name", item.name());
      out.writeNumberField("gems", item.gems());
      out.writeEndObject();
    }
  }

  static class In extends JsonDeserializer<Custom> {
    public Custom deserialize(JsonParser in, DeserializationContext context) throws IOException {
      JsonNode item = context.readTree(in);
      return new Custom(item.path("name").asText(), item.path("gems").asInt());
    }
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({"name", "gems"})
  record Row(String name, int gems) {}

  sealed interface Gear {}

  record Sword(String name, int gems) implements Gear {}

  record Shield(String name) implements Gear {}

  record Stack<T>(T name, int gems) {}

  static class Bean {
    public String name;
    public int gems;
  }

  record Plain(Item hand, List<Item> bag) {}

  record Maybe(Optional<Item> hand, Item[] bag) {}

  record Rows(Row hand, List<Row> bag) {}

  record Sealed(Gear hand, List<Gear> bag) {}

  record Subtype(Sword hand, List<Gear> bag) {}

  record Generic(Stack<String> hand, List<Stack<String>> bag) {}

  record Beans(Bean hand, List<Bean> bag) {}

  record Ignoring(@JsonIgnoreProperties("colour") Item hand, List<Item> bag) {}

  record Written(Custom hand, List<Custom> bag) {}

  record Slots(Map<String, Custom> slots) {}

  record Nodes(JsonNode hand, List<JsonNode> bag) {}

  record Loose(Map<String, Object> slots) {}

  record Case(String table, Class<?> type, String first, String moved) {}

  static final String WHOLE = "{'name':'axe','gems':7}", PART = "{'name':'axe'}";

  static Case toBag(Class<?> type, String whole, String part) {
    return new Case(
        type.getSimpleName().toLowerCase(),
        type,
        "{'hand':" + whole + ",'bag':[]}",
        "{'hand':null,'bag':[" + part + "]}");
  }

  static Case toBack(Class<?> type) {
    return new Case(
        type.getSimpleName().toLowerCase(),
        type,
        "{'slots':{'hand':" + WHOLE + "}}",
        "{'slots':{'back':" + PART + "}}");
  }

  static final String SWORD = "{'@type':'Sword','name':'axe'";

  static final List<Case> CASES =
      List.of(
          toBag(Plain.class, WHOLE, PART),
          toBag(Maybe.class, WHOLE, PART),
          toBag(Rows.class, "['axe',7]", "['axe']"),
          toBag(Sealed.class, SWORD + ",'gems':7}", SWORD + "}"),
          toBag(Subtype.class, WHOLE, SWORD + "}"),
          toBag(Generic.class, WHOLE, PART),
          toBag(Beans.class, WHOLE, PART),
          toBag(Ignoring.class, WHOLE, PART),
          toBag(Written.class, WHOLE, PART),
          toBag(Nodes.class, WHOLE, PART),
          toBack(Slots.class),
          toBack(Loose.class));

  public static void main(String[] args) throws Exception {
    if (args.length > 1) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).start();
      for (Case each : CASES) member.table(each.table(), Codecs.json(each.type()));
      Served.listen(member, args[2]);
      return;
    }
    Rig rig = new Rig(1, 1, 170).up();
    String rights = "shop";
    for (Case each : CASES) rights += " read:" + each.table() + " write:" + each.table();
    String token = Served.token(rig, rights);
    Served http = new Served(rig, MovedItemLosesItsField.class, 7480, "-Xmx512m");
    List<String> wiped = new ArrayList<>();
    for (Case each : CASES) {
      String path = "tables/" + each.table() + "/keys/ada";
      Served.Reply first = http.call(token, "PUT", path, Served.json(each.first()));
      Served.need(first.status() == 204, "the whole value is stored: " + first);
      String body = args.length == 1 ? each.first().replaceAll(",('gems':)?7", "") : each.moved();
      int status = http.call(token, "PUT", path, Served.json(body)).status();
      String held = http.call(token, "GET", path, null).body();
      Rig.say(each.table() + ": the PUT gets " + status + ", and the key holds " + held);
      if (!held.contains("7")) wiped.add(each.table());
    }
    Served.verdict(!wiped.isEmpty(), "the gems are gone in " + wiped);
  }
}
