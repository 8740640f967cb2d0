import java.util.*;

/**
 * A Kotlin player has a nullable id, or a list of ids, of a value class. The codec and the table
 * are accepted, and so are values with no id. The first write with one fails. With "control" the id
 * is a data class. It uses studio/GameBuild.
 */
public class BoxedValueClassCannotBeStored {
  static final String GAME =
      """
      %s class Id(val value: Long)
      data class Player(val guild: Id? = null, val friends: List<Id> = emptyList())

      fun main() {
        val member = GameBuild.join()
        val players = member.table("player", Codecs.json(Player::class.java))
        GameBuild.serve(member) { (call) ->
          players.put("ada", when (call) {
            "guild" -> Player(guild = Id(7))
            "friend" -> Player(friends = listOf(Id(7)))
            else -> Player()
          })
          players.get("ada")
        }
      }
      """;

  public static void main(String[] args) {
    GameBuild.check(
        rig -> {
          String kind = List.of(args).contains("control") ? "data" : "@JvmInline value";
          var game = GameBuild.ofKotlin(GAME.formatted(kind)).start("game");
          game.require("plain", "guild=null");
          return !game.ask("guild").startsWith("ok") | !game.ask("friend").startsWith("ok");
        });
  }
}
