// A new field has a static final record of an empty list as its default. That counts as set, so all
// writes of the new build are refused while an old one runs. With "control", the default is an
// equal new record.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.time.*;
import java.util.*;

public class SharedDefaultRefusesEveryWrite {
  public static class Old {
    record Player(long gold) {}

    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      member.table("player", Codecs.json(Player.class)).put("ada", new Player(1));
      Service.serve(member, line -> line);
    }
  }

  record Pass(int tier, List<String> claimed) {
    static final Pass NONE = new Pass(0, List.of());
  }

  record Player(long gold, Pass pass) {
    Player {
      if (pass == null) pass = Pass.NONE;
    }
  }

  record Control(long gold, Pass pass) {
    Control {
      if (pass == null) pass = new Pass(0, List.of());
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Service old = new Service(Old.class);
              Leasehold member = Service.join()) {
            String said =
                Service.outcome(
                    () ->
                        args.length == 0
                            ? member
                                .table("player", Codecs.json(Player.class))
                                .update("ada", ada -> new Player(2, ada.pass))
                            : member
                                .table("player", Codecs.json(Control.class))
                                .update("ada", ada -> new Control(2, ada.pass)));
            System.out.println("the update gave " + said);
            return said.contains("Exception");
          }
        });
  }
}
