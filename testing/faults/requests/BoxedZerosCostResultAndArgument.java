import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A season's transaction over 64 players takes a list of scores, and returns one. A score has an
 * Integer and a Boolean, which are 0 and false. With 40 KB of JSON as its argument, history leaves
 * that out as too large, though 64 times it is 2.5 MiB. With 120 KB as its result, the transaction
 * fails as too large, though 64 times that is 7.4 MiB. On 0.10.0 both work.
 *
 * <p>Promises: the Javadoc of History, "An argument is left out if its size times the transaction's
 * number of keys passes 4 MiB"; the guide's 16 MiB for values and results; the changelog's "Legends
 * no longer cost history an argument".
 *
 * <p>Cause: since 0.11.0 Meanings adds a fact of about 35 bytes for each boxed 0 or false.
 * Legend.shorten drops only the facts that a field is unset, and Effect.ifItFits excuses only the
 * legends of events and timers, not that of the result.
 *
 * <p>The control's scores are 1 and true.
 */
public class BoxedZerosCostResultAndArgument {
  public record Score(Integer wins, Boolean paid) {}

  public record Scores(List<Score> all) {}

  public static class Service {
    public static void main(String[] args) {
      Score score = Boolean.parseBoolean(args[0]) ? new Score(1, true) : new Score(0, false);
      Codec<Scores> codec = Codecs.json(Scores.class);
      Scores given = new Scores(Collections.nCopies(1_700, score));
      Scores returned = new Scores(Collections.nCopies(5_000, score));
      var take = new Transaction<Scores, Void>("take", 1, codec, Codecs.none(), (cells, a) -> null);
      var give = new Transaction<Void, Scores>("give", 1, Codecs.none(), codec, (c, a) -> returned);
      Leasehold member =
          Leasehold.builder()
              .coordinators("127.0.0.1:7400")
              .timeout(Duration.ofSeconds(20))
              .register(take, give)
              .start();
      Table<Long> players = member.table("player", Codecs.int64());
      players.history().keepFor(Duration.ofDays(1));
      List<TableKey<?>> keys = new ArrayList<>();
      for (int i = 0; i < 64; i++) keys.add(players.key("p" + i));

      member.transact(take, keys, given);
      var status = players.history().list("p0", null, 1).entries().get(0).argumentStatus();
      System.out.println("an argument of " + codec.encode(given).length + " bytes: " + status);
      String got = Desk.outcome(() -> member.transact(give, keys, null).all().size());
      System.out.println("a result of " + codec.encode(returned).length + " bytes: " + got);
      Runtime.getRuntime().halt(status.name().equals("KEPT") && got.equals("5000") ? 10 : 11);
    }
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          int exit =
              new ProcessBuilder("java", "-cp", Desk.CP, Service.class.getName(), "" + desk.control)
                  .inheritIO()
                  .start()
                  .waitFor();
          Desk.need(exit == 10 || exit == 11, "the service runs");
          return exit == 11;
        });
  }
}
