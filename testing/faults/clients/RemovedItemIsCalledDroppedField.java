import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.protobuf.*;
import dev.leasehold.*;
import java.util.*;

/**
 * A client that knows every field takes the first item out of a list, and puts the others back just
 * as it got them. The next item has a field unset that the removed one had set. The PUT gets 409
 * would-drop-fields, in a message and in a class that is written without nulls, though no object is
 * changed or added. 0.12.0 took both. Its only remedy, drop-fields=true, turns the guard off. It
 * tests W8. In the control the last item is taken out.
 */
public class RemovedItemIsCalledDroppedField {
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Item(String name, String rune) {}

  record Bag(List<Item> items) {}

  public static void main(String[] args) throws Exception {
    if (args.length > 1) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).start();
      // Any message with a list of others will do. This one comes with the library.
      member.table(
          "message",
          (Codec<?>)
              Class.forName("dev.leasehold.protobuf.ProtobufCodec")
                  .getMethod("of", Message.class)
                  .invoke(null, Api.getDefaultInstance()));
      member.table("json", Codecs.json(Bag.class));
      Served.listen(member, args[2]);
      return;
    }
    Rig rig = new Rig(1, 1, 170).up();
    String token = Served.token(rig, "shop read:json write:json read:message write:message");
    Served http = new Served(rig, RemovedItemIsCalledDroppedField.class, 7480, "-Xmx512m");
    List<Item> all =
        List.of(new Item("sword", "fire"), new Item("potion", null), new Item("axe", "ice"));
    List<Item> rest = args.length == 1 ? all.subList(0, 2) : all.subList(1, 3);

    boolean isRefused = false;
    for (String table : List.of("json", "message")) {
      String path = "tables/" + table + "/keys/ada";
      Served.Reply first = http.call(token, "PUT", path, body(table, all));
      Served.need(first.status() == 204, "the bag is written: " + first);
      Served.Reply put = http.call(token, "PUT", path, body(table, rest), "If-Match", first.etag());
      Rig.say(table + ": " + put);
      isRefused |= put.status() == 409;
    }
    Served.verdict(isRefused, "a PUT that leaves out no set field was refused");
  }

  static String body(String table, List<Item> items) {
    if (table.equals("json")) return new String(Codecs.json(Bag.class).encode(new Bag(items)));
    Api.Builder bag = Api.newBuilder();
    for (Item item : items)
      bag.addMixinsBuilder().setName(item.name()).setRoot(Objects.toString(item.rune(), ""));
    return '"' + Base64.getEncoder().encodeToString(bag.build().toByteArray()) + '"';
  }
}
