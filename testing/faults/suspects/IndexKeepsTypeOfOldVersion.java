import com.fasterxml.jackson.annotation.*;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.leasehold.*;
import java.util.*;

/**
 * A migration turns a player's guild from a number into a class of ids, stored as a text such as
 * "eu-7". After migrate, the index on guild still takes the field for a number. It is empty for
 * good, where("eu-7") is refused, and --verify says that it agrees. That works on 0.12.0. It tests
 * P14, and indexes.md: when a build changes a field's type, "the store builds the index again". In
 * the control only the new build creates the index.
 */
public class IndexKeepsTypeOfOldVersion {
  record OldPlayer(long guild) {}

  @JsonSerialize(using = ToStringSerializer.class)
  record GuildId(String region, long number) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static GuildId parse(String text) {
      return new GuildId(text.substring(0, 2), Long.parseLong(text.substring(3)));
    }

    @Override
    public String toString() {
      return region + "-" + number;
    }
  }

  record Player(GuildId guild) {}

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          try (Leasehold old = site.member()) {
            Table<OldPlayer> players = old.table("player", Codecs.json(OldPlayer.class));
            players.put("ada", new OldPlayer(7));
            if (!control) players.index("guild").create();
          }
          Migration addsRegion =
              Migration.json(
                  1,
                  player -> player.put("guild", "eu-" + player.get("guild").asLong()),
                  player ->
                      player.put(
                          "guild", Long.parseLong(player.get("guild").asText().substring(3))));
          Table<Player> players =
              site.member()
                  .table("player", Codecs.versioned(Codecs.json(Player.class), addsRegion));
          site.must("migrate", "player", "--to", "1");
          Index<Player> byGuild = players.index("guild").create();
          players.put("bo", new Player(new GuildId("us", 1)));

          List<String> all = byGuild.keys(null, 9).items();
          Rig.say("get shows " + players.get("ada") + ", and the index has " + all);
          Rig.say(
              "where(\"eu-7\") throws "
                  + Site.failureOf(() -> byGuild.where("eu-7").keys(null, 9)));
          Rig.say(site.cli("index", "player", "--verify", "guild").replace('\n', ' '));
          return !all.equals(List.of("ada", "bo"));
        });
  }
}
