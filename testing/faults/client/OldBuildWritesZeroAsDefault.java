// An old build leaves out 0 lives. The new build gives a player whose lives are missing 3. The old
// build takes a player's last life, and the new build reads 3. With "control", the player has 2.
import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;

public class OldBuildWritesZeroAsDefault {
  public record OldPlayer(@JsonInclude(JsonInclude.Include.NON_DEFAULT) long lives) {}

  public static class NewPlayer {
    public long lives = 3;
  }

  public static class OldBuild {
    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Table<OldPlayer> players = member.table("player", Codecs.json(OldPlayer.class));
      Service.serve(member, key -> players.update(key, p -> new OldPlayer(p.lives() - 1)).lives());
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Leasehold member = Service.join();
              Service old = new Service(OldBuild.class)) {
            Table<NewPlayer> players = member.table("player", Codecs.json(NewPlayer.class));
            NewPlayer ada = new NewPlayer();
            ada.lives = args.length > 0 ? 2 : 1;
            players.put("ada", ada);
            long left = Long.parseLong(old.ask("ada")), read = players.get("ada").lives;
            System.out.println("the old build leaves " + left + ", and the new one reads " + read);
            return read != left;
          }
        });
  }
}
