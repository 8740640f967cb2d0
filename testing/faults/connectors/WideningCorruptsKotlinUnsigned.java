import java.util.*;

/**
 * A Kotlin game's gold nears the end of its UInt, so a deploy widens it to a ULong, with the
 * migration that migrations.md gives for "widen a number". A player with three billion gold then
 * has 18 quintillion, and a level of 200 in a UByte becomes -56 in an Int. The dry run finds
 * nothing, and migrate reports success. It tests P8, and "checks that none loses anything"
 * (migrations.md). It passes if that build is refused. The control widens an Int and a Short.
 */
public class WideningCorruptsKotlinUnsigned {
  static final String GAME =
      """
      data class Hero(val gold: %s, val level: %s)

      val procedures = arrayOf<Procedure<*, *>>()
      fun open(member: Leasehold) {}
      fun answer(member: Leasehold, words: List<String>): Any? {
        val plain = Codecs.json(Hero::class.java)
        val heroes = member.table("hero", %s)
        if (words[0] == "put") heroes.put(words[1], Hero(%s))
        return heroes.get(words[1])
      }
      """;
  static final String WIDENED = "Codecs.versioned(plain, Migration.json(1, { }, { }))";

  public static void main(String[] args) {
    Served.run(
        () -> {
          boolean control = List.of(args).contains("control");
          Rig rig = new Rig(1, 1, 200).up();
          KotlinGame old =
              new KotlinGame(
                  rig,
                  control
                      ? GAME.formatted("Int", "Short", "plain", "2_000_000_000, 200")
                      : GAME.formatted("UInt", "UByte", "plain", "3_000_000_000u, 200u"));
          String before = old.ask("put ada");
          Served.need(before.endsWith("000000000, level=200)"), "Ada is stored");
          KotlinGame next =
              new KotlinGame(
                  rig,
                  control
                      ? GAME.formatted("Long", "Int", WIDENED, "1, 1")
                      : GAME.formatted("ULong", "Int", WIDENED, "1u, 1"));
          if (next.ask("get ada").contains("This build cannot use the table")) {
            Served.need(
                !control && old.ask("get ada").equals(before), "only this change is refused");
            Served.verdict(false, "");
          }
          old.http.process.destroy();
          Rig.say(Served.command(rig, "migrate hero --to 1 --dry-run"));
          Rig.say(rig.cli("migrate", "hero", "--to", "1"));
          String after = next.ask("get ada");
          Served.verdict(
              after.startsWith("Hero") && !after.equals(before),
              "the manual's migration changed the numbers");
        });
  }
}
