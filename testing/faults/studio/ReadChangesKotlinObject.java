// A game's kinds of items are Kotlin objects of a sealed class, each with a constant price. A
// deploy
// raises a potion's from 5 to 9. The new build charges 9 until it reads any player who got a potion
// before the deploy. That read writes 5 into the final field of the one Potion, so from then on the
// process charges everybody 5, and shows 5 in a value that it wrote with 9. With "control", the
// player whom it reads has an elixir, whose price is unchanged.
//
// Promise: P8, a value reads back as it was written; the Javadoc of Codecs.json, Kotlin classes and
// sealed
// types can be stored. No read may change another key's value, or the program's constants.
// Cause: KotlinClasses.Instantiator returns the singleton, whose fields are then filled from the
// stored JSON as those of a fresh object would be.
import java.util.*;

public class ReadChangesKotlinObject {
  static final String GAME =
      """
      sealed class Kind(val price: Int) {
        data object Potion : Kind(%d)
        data object Elixir : Kind(50)
      }
      data class Player(val gold: Int, val hand: Kind?)

      val BUY = Command<Player, Void?, Void?>("buy", 1, Codecs.none(), Codecs.none()) { player, _ ->
        player.set(Player((player.get()?.gold ?: 100) - Kind.Potion.price, Kind.Potion))
        null
      }

      fun main() {
        val member = GameBuild.join(BUY)
        val players = member.table("player", Codecs.json(Player::class.java))
        GameBuild.serve(member) { (call, name) ->
          when (call) {
            "potion" -> players.apply(name, BUY, null)
            "elixir" -> players.put(name, Player(50, Kind.Elixir))
            "login" -> players.prefer(name)
          }
          players.get(name)?.let { "gold ${it.gold}, price ${it.hand?.price}" }
        }
      }
      """;

  public static void main(String[] args) {
    GameBuild.check(
        rig -> {
          var old = GameBuild.ofKotlin(GAME.formatted(5)).start("old");
          old.require(List.of(args).contains("control") ? "elixir ada" : "potion ada", "ok");
          old.stop();
          var next = GameBuild.ofKotlin(GAME.formatted(9)).start("new");
          String right = "ok gold 91, price 9";
          next.require("login bo", "ok");
          next.require("potion bo", right);
          next.ask("get ada");
          String bo = next.ask("get bo");
          String cy = next.ask("potion cy");
          Rig.say("stored for bo: " + rig.cli("get", "player/bo"));
          System.out.printf(
              "expected \"%s\" for bo and cy, got \"%s\" and \"%s\"%n", right, bo, cy);
          return !bo.equals(right) || !cy.equals(right);
        });
  }
}
