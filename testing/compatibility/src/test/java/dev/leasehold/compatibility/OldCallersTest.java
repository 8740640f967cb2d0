package dev.leasehold.compatibility;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.MovePolicy;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.processes.Commands;
import dev.leasehold.processes.Releases;
import dev.leasehold.testkit.EmbeddedCluster;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process of an earlier release, whose classes lack two fields, calls on this one's keys. */
class OldCallersTest {
  /** 0.7.2 takes a field that it lacks for set whenever it is stored. */
  public record Item(String kind, @JsonInclude(NON_DEFAULT) int rune) {}

  public record Player(long gold, @JsonInclude(NON_DEFAULT) long gems, List<Item> bag) {}

  public record OldItem(String kind) {}

  public record OldPlayer(long gold, List<OldItem> bag) {}

  /** One build's procedures, which return its name. */
  private record Game<P>(Command<P, String, String> act, Transfer<P, P, String, String> meet) {
    static <P> Game<P> of(String build, BiFunction<P, String, P> action) {
      Codec<String> text = Codecs.string();
      return new Game<>(
          new Command<>(
              "act",
              1,
              text,
              text,
              (cell, what) -> {
                cell.set(action.apply(cell.get(), what));
                return build;
              }),
          new Transfer<>(
              "meet",
              1,
              text,
              text,
              (first, second, what) -> {
                first.set(action.apply(first.get(), what));
                second.set(action.apply(second.get(), what));
                return build;
              }));
    }

    LeaseholdBuilder setUp(LeaseholdBuilder builder) {
      return builder
          .register(act, meet)
          .movePolicy(MovePolicy.NEVER_MOVE)
          .timeout(Duration.ofSeconds(60));
    }
  }

  /** Takes the coordinators, and then calls as {@code TABLE ACTION KEY [KEY]}. */
  static final class OldBuild {
    public static void main(String[] args) {
      Game<OldPlayer> game =
          Game.of(
              "old",
              (player, what) ->
                  switch (what) {
                    case "earn" -> new OldPlayer(player.gold + 1, player.bag);
                    case "empty-purse" -> new OldPlayer(1, player.bag);
                    default -> new OldPlayer(player.gold, List.of());
                  });
      try (Leasehold member = game.setUp(Leasehold.builder().coordinators(args[0])).start()) {
        for (String call : List.of(args).subList(1, args.length)) {
          String[] words = call.split(" ", -1);
          Table<OldPlayer> table = member.table(words[0], Codecs.json(OldPlayer.class));
          var unused = table.get(words[2]);
          String outcome;
          try {
            outcome =
                words.length == 3
                    ? table.apply(words[2], game.act, words[1])
                    : member.transact(
                        game.meet, table.key(words[2]), table.key(words[3]), words[1]);
          } catch (UpdateFailedException e) {
            outcome = "failed";
          }
          System.out.println(call + " => " + outcome);
        }
      }
    }

    private OldBuild() {}
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.7.2", "0.8.0", "0.9.0", "0.9.1", "0.10.0", "0.11.0"})
  void anOwnerChangesOnlyTheFieldsThatItsCallerHasStored(String release) throws Exception {
    Game<Player> game =
        Game.of(
            "new",
            (player, what) ->
                switch (what) {
                  case "earn" -> new Player(player.gold + 1, player.gems, player.bag);
                  case "empty-purse" -> new Player(1, 1, player.bag);
                  default -> new Player(player.gold, player.gems, List.of());
                });
    Path tests = Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI());
    String classPath = tests + File.pathSeparator + Releases.classPath(release);
    List<Item> runed = List.of(new Item("sword", 9));
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Leasehold member = cluster.member(game::setUp);
      Table<Player> players = member.table("players", Codecs.json(Player.class));
      Table<Player> guests = member.table("guests", Codecs.json(Player.class));
      Player plain = new Player(5, 0, List.of(new Item("axe", 0)));
      own(players, "ada", new Player(5, 500, runed));
      own(players, "bea", plain);
      own(guests, "cy", plain);
      own(guests, "di", plain);

      // From 0.9.0 on, a call says which fields its caller has, so the first is not sent back.
      String first = List.of("0.7.2", "0.8.0").contains(release) ? "old" : "new";
      List<String> expected =
          List.of(
              "players earn bea => " + first,
              "players earn bea => new",
              "players empty-bag bea => new",
              "guests earn cy di => " + first,
              "guests earn cy di => new",
              "players earn ada => new",
              "players empty-purse ada => failed",
              "players empty-bag ada => failed");
      List<String> arguments = new ArrayList<>(List.of(cluster.coordinators()));
      expected.forEach(line -> arguments.add(line.substring(0, line.indexOf(" =>"))));
      String output =
          Commands.run(Commands.java(classPath, List.of("-Xmx256m"), OldBuild.class, arguments));

      assertThat(players.get("ada")).as(output).isEqualTo(new Player(6, 500, runed));
      assertThat(output.lines().filter(line -> line.contains(" => "))).isEqualTo(expected);
    }
  }

  private static void own(Table<Player> table, String key, Player value) {
    table.prefer(key);
    table.put(key, value);
  }
}
