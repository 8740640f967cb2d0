// Items in a list that has a format gain a field. The canary writes one with the field unset, and
// the old build can no longer write that key. With "control", the list is empty.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class UnsetFieldInFormattedListStopsOldBuild {
  public static class Canary {
    record Item(String kind, long gems) {}

    record Player(
        @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY) List<Item> items) {}

    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Player ada = new Player(args.length == 0 ? List.of(new Item("axe", 0)) : List.of());
      member.table("player", Codecs.json(Player.class)).put("ada", ada);
      Service.serve(member, line -> line);
    }
  }

  record Item(String kind) {}

  record Player(
      @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY) List<Item> items) {}

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join()) {
            Table<Player> players = member.table("player", Codecs.json(Player.class));
            try (Service canary = new Service(Canary.class, args)) {
              String said = Service.outcome(() -> players.update("ada", ada -> ada));
              System.out.println("the old build's update gave " + said);
              return said.contains("Exception");
            }
          }
        });
  }
}
