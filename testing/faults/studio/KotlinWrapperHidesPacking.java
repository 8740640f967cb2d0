// A Kotlin deploy changes what a value class wraps in a private property: a ban's Long of
// milliseconds becomes a Duration, and a level's UByte an Int. It is admitted. An hour's ban reads
// as 1.8 ms, and level 200 as -56. With "control" the properties are public, and it is refused.
//
// Promise: P8; changelog: table(...) "refuses a change to or from a Kotlin unsigned type or
// Duration".
// Cause: Packing.of stops at a value class whose property is not public, and records only that
// class's simple name, without the packing of what it wraps.
import java.util.*;

public class KotlinWrapperHidesPacking {
  static final String GAME =
      """
      import kotlin.time.Duration
      import kotlin.time.Duration.Companion.hours

      @JvmInline value class Level(%1$s val number: %2$s)
      @JvmInline value class Ban(%1$s val time: %3$s)
      data class Player(val level: Level, val ban: Ban)

      fun main() {
        val member = GameBuild.join()
        GameBuild.serve(member) { (call, name) ->
          val players = member.table("player", Codecs.json(Player::class.java))
          if (call == "put") players.put(name, Player(%4$s))
          players.get(name)
        }
      }
      """;

  public static void main(String[] args) {
    GameBuild.check(
        rig -> {
          String seen = List.of(args).contains("control") ? "public" : "private";
          var old =
              GameBuild.ofKotlin(GAME.formatted(seen, "UByte", "Long", "Level(200u), Ban(3600000)"))
                  .start("old");
          old.require("put ada", "number=200");
          var next =
              GameBuild.ofKotlin(
                      GAME.formatted(seen, "Int", "Duration", "Level(200), Ban(1.hours)"))
                  .start("new");
          String ada = next.ask("get ada");
          System.out.println("expected level 200 and 1h, or a refusal, got " + ada);
          return ada.startsWith("ok") && !ada.matches(".*number=200.*time=1h.*");
        });
  }
}
