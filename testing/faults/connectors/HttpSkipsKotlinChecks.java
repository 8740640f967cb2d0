import java.util.*;

/**
 * A Kotlin game keeps amounts in a value class whose init block refuses a negative one, so no
 * Kotlin code can make such an amount. An HTTP client sends a price of -1,000,000 to the command
 * "buy", which is run, and makes gold. A PUT stores a negative purse. It tests "A value or an
 * argument passes the same checks as in Java, and your constructors run on it" (http.md). In the
 * control, the class is a data class with the same init.
 */
public class HttpSkipsKotlinChecks {
  static final String GAME =
      """
      %s class Gold(val n: Long) {
        init { require(n >= 0) { "gold must not be negative" } }
      }
      data class Player(val name: String, val gold: Gold)
      data class Offer(val item: String, val price: Gold)

      val BUY = Command<Player, Offer, Long>("buy", 1, Codecs.json(Offer::class.java), Codecs.int64()) { cell, offer ->
        val player = cell.get()!!
        if (player.gold.n < offer.price.n) throw RefusedException("NO_GOLD", "too dear")
        cell.set(player.copy(gold = Gold(player.gold.n - offer.price.n)))
        cell.get()!!.gold.n
      }
      val procedures = arrayOf<Procedure<*, *>>(BUY)
      lateinit var players: Table<Player>

      fun open(member: Leasehold) {
        players = member.table("player", Codecs.json(Player::class.java))
        players.put("ada", Player("Ada", Gold(100)))
      }

      fun answer(member: Leasehold, words: List<String>): Any? = when (words[0]) {
        "buy" -> players.apply("ada", BUY, Offer("sword", Gold(words[1].toLong())))
        else -> players.get(words[1])
      }
      """;

  public static void main(String[] args) {
    Served.run(
        () -> {
          boolean control = List.of(args).contains("control");
          Rig rig = new Rig(1, 1, 200).up();
          KotlinGame game =
              new KotlinGame(rig, GAME.formatted(control ? "data" : "@JvmInline value"));
          String gold = control ? "{'n':'%d'}" : "'%d'";
          String token = Served.token(rig, "shop read:player write:player run:buy:player");
          String buy =
              "{'keys':[{'table':'player','key':'ada'}],'argument':{'item':'sword','price':"
                  + gold
                  + "}}";
          Served.need(game.ask("buy -1000000").contains("must not be negative"), "Kotlin refuses");
          Served.need(
              send(game, token, "POST", "procedures/buy/1", buy.formatted(30)) == 200, "a sale");
          send(game, token, "POST", "procedures/buy/1", buy.formatted(-1_000_000));
          boolean wrong = !game.ask("get ada").contains("n=70)");
          String player = "{'name':%s,'gold':" + gold + "}";
          send(game, token, "PUT", "tables/player/keys/bo", player.formatted("'Bo'", -5));
          wrong |= !game.ask("get bo").equals("null");
          Served.verdict(wrong, "HTTP made objects that the class's own checks refuse");
        });
  }

  static int send(KotlinGame game, String token, String method, String path, String body) {
    Served.Reply reply = game.http.call(token, method, path, Served.json(body));
    Rig.say(method + " " + body + " -> " + reply);
    return reply.status();
  }
}
