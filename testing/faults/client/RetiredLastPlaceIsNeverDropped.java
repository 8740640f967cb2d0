// A class that is stored as an array removes its last field and lists it in @Retired. Writes should
// drop it, but each write of a value that has it set is refused. With "control", it is unset.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class RetiredLastPlaceIsNeverDropped {
  public static class Old {
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Item(String kind, int wear) {}

    record Player(Item item) {}

    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Player ada =
          args.length == 0 ? new Player(new Item("axe", 80)) : new Player(new Item("axe", 0));
      member.table("player", Codecs.json(Player.class)).put("ada", ada);
      Service.serve(member, line -> ada.item.kind);
    }
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @Retired("wear")
  record Item(String kind) {}

  record Player(Item item) {}

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Service old = new Service(Old.class, args);
              Leasehold member = Service.join()) {
            String written = old.ask("");
            Codec<Player> codec = Codecs.json(Player.class);
            String read =
                Service.outcome(
                    () -> member.table("player", codec).update("ada", p -> p).item.kind);
            System.out.println(written + " reads as " + read);
            return !read.equals(written);
          }
        });
  }
}
