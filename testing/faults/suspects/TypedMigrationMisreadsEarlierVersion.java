import dev.leasehold.*;

/**
 * Players are stored with the ordinal of their role. A new build puts a constant in front, so it is
 * refused, and declares version 1 by Migration.of, as the manual says. Its class for version 0
 * still shares the enum with the new one. Nothing compares that class with the table's entry. So a
 * banned player reads as an admin, and migrate stores that and reports success. It tests P8, and
 * "If a new build would misread stored values, table(...) throws" (schemas.md). The control opens
 * the table with that same class and no version.
 */
public class TypedMigrationMisreadsEarlierVersion {
  static final String GAME =
      """
      public class Game {
        @JsonFormat(shape = JsonFormat.Shape.NUMBER)
        enum Role { ROLES }

        record PlayerV0(String name, Role role) {}

        record Player(String name, String role) {}

        static final Codec<PlayerV0> V0 = Codecs.json(PlayerV0.class);
        static final Codec<Player> V1 = Codecs.json(Player.class);
        static final Migration BY_NAME = Migration.of(1, V0, V1,
            old -> new Player(old.name(), old.role().name()),
            player -> new PlayerV0(player.name(), Role.valueOf(player.role())));

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            if (words[0].equals("ban")) member.table("player", V0).put("bo", new PlayerV0("Bo", Role.BANNED));
            return words[0].equals("versioned")
                ? member.table("player", Codecs.versioned(V1, BY_NAME)).get("bo").role()
                : member.table("player", V0).get("bo").role();
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          var old = new Edition(GAME.replace("ROLES", "PLAYER, ADMIN, BANNED")).start("old");
          old.require("ban", "BANNED");
          old.stop();
          var next =
              new Edition(GAME.replace("ROLES", "GUEST, PLAYER, ADMIN, BANNED")).start("new");
          String got = next.ask(control ? "plain" : "versioned");
          if (Edition.isRefusal(got)) return Edition.verdict(false, "BANNED or a refusal", got);
          Rig.say(rig.cli("migrate", "player", "--to", "1"));
          Rig.say(rig.cli("get", "player/bo"));
          return Edition.verdict(!got.equals("ok BANNED"), "BANNED or a refusal", got);
        });
  }
}
