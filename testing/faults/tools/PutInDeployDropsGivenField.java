import dev.leasehold.*;

/**
 * The game uses a player's nickname. One canary runs beside it, whose class has retired that field.
 * An operator puts a player with a nickname. Whenever the canary is the first to answer the
 * command, the nickname is left out of what is stored, and the command says only that the key was
 * written. The program tries up to 15 times. In the control there is no canary. 0.12.0 stores what
 * was typed.
 *
 * <p>Promise (data.md): `put` refuses a value that the game could not write. It must drop no field
 * in silence that a running build stores.
 */
public class PutInDeployDropsGivenField {
  record Player(long gold, String nick) {}

  @Retired("nick")
  record Next(long gold) {}

  public static void main(String[] args) {
    Site.run(args, PutInDeployDropsGivenField::play);
  }

  static Site.Verdict play() throws Exception {
    Site site = new Site().up(7400, 1, 1);
    Table<Player> players = site.member().table("player", Codecs.json(Player.class));
    players.put("ada", new Player(1, "Ada"));
    if (!Site.control) site.member().table("player", Codecs.json(Next.class)).get("ada");
    for (int i = 0; i < (Site.control ? 4 : 15); i++) {
      Site.Ran ran = site.cli("put", "player/ada", "{\"gold\":7,\"nick\":\"Ada\"}");
      Player after = players.get("ada");
      if (after.nick() == null) return new Site.Verdict(true, "the nickname", after + ", " + ran);
    }
    return new Site.Verdict(false, "the nickname", "it each time");
  }
}
