import java.util.*;

/**
 * A Kotlin game keeps a level in a UByte and points in a UInt. The best player, with level 200 and
 * three billion points, is last in the ranking, with a negative score. A query for levels from 100
 * up misses her, and HTTP shows her level as -56. There is no fault and no deploy. It tests
 * "Numbers sort by their exact value" (Index) and "The highest value of the first field has rank 1"
 * (ranking.md). The control has the same numbers in a Short and a Long.
 */
public class KotlinUnsignedRanksLast {
  static final String GAME =
      """
      data class Hero(val level: %s, val points: %s)

      val procedures = arrayOf<Procedure<*, *>>()
      lateinit var heroes: Table<Hero>
      lateinit var board: Ranking

      fun open(member: Leasehold) {
        heroes = member.withTimeout(java.time.Duration.ofSeconds(20)).table("hero", Codecs.json(Hero::class.java))
        heroes.changes().keepFor(java.time.Duration.ofMinutes(10))
        heroes.index("level").create()
        board = heroes.ranking("points")
        heroes.put("ada", Hero(200%3$s, 3_000_000_000%3$s))
        heroes.put("bo", Hero(110%3$s, 2_000_000_000%3$s))
        heroes.put("cy", Hero(1%3$s, 5%3$s))
        board.catchUp().join()
      }

      fun answer(member: Leasehold, words: List<String>): Any? = when (words[0]) {
        "get" -> heroes.get(words[1])
        "top" -> board.top(3).map { it.key() + "=" + it.score() }
        "from" -> heroes.index("level").atLeast(words[1].toInt()).keys(null, 10).items()
        else -> heroes.index("level").below(words[1].toInt()).keys(null, 10).items()
      }
      """;

  public static void main(String[] args) {
    Served.run(
        () -> {
          boolean control = List.of(args).contains("control");
          Rig rig = new Rig(1, 1, 200).up();
          KotlinGame game =
              new KotlinGame(
                  rig,
                  control
                      ? GAME.formatted("Short", "Long", "")
                      : GAME.formatted("UByte", "UInt", "u"));
          Served.need(game.ask("get ada").equals("Hero(level=200, points=3000000000)"), "Ada");
          boolean wrong = !game.ask("top").equals("[ada=3000000000, bo=2000000000, cy=5]");
          wrong |= !game.ask("from 100").equals("[bo, ada]");
          wrong |= !game.ask("below 10").equals("[cy]");
          String token = Served.token(rig, "site read:hero write:hero");
          Served.Reply shown = game.http.call(token, "GET", "tables/hero/keys/ada", null);
          Rig.say("HTTP GET: " + shown);
          wrong |= !shown.body().contains("\"level\":200");
          Served.Reply put =
              game.http.call(token, "PUT", "tables/hero/keys/di", "{\"level\":1,\"points\":-1}");
          Rig.say("HTTP PUT of -1 points: " + put);
          wrong |= game.ask("get di").contains("4294967295");
          Served.verdict(wrong, "unsigned numbers are ranked, found and shown as negative ones");
        });
  }
}
