import dev.leasehold.*;
import java.time.*;
import java.util.*;

/**
 * A table keeps its history. 24 of its keys hold values of 3 MiB that have expired, and that no
 * read or sweep has removed yet. One transaction sets each of them to one byte. The member's engine
 * throws, so it drops its lease and all of its keys, and calls on other tables fail. The
 * transaction ends as unknown, and each repeat does the same. In the control the table keeps no
 * history, and it commits.
 *
 * <p>Promise (P11): a key that is due is absent to every write, so this transaction is far within
 * its limits. journal/bugs/expired-values-fail-transaction.md made it succeed.
 *
 * <p>Cause: Jobs.weigh counts a value that is due as 0 bytes, since the commit does not carry it.
 * But Writer.addToHistory gives that value to Recorder.add as the one before, and its Undo holds
 * all of it. The commit passes a message's 64 MiB, and Committer.send throws in the engine's turn.
 */
public class ExpiredValuesOutgrowCommit {
  static final int KEYS = 24, BYTES = 3 << 20;

  public static class Game {
    static final Transaction<Void, Void> RESET =
        new Transaction<>(
            "reset",
            1,
            Codecs.none(),
            Codecs.none(),
            (cells, none) -> {
              for (int i = 0; i < cells.size(); i++) cells.<byte[]>at(i).set(new byte[1]);
              return null;
            });

    public static void main(String[] a) {
      Leasehold member = Leasehold.builder().coordinators(a[0]).register(RESET).start();
      Table<byte[]> saves = member.table("save", Codecs.bytes());
      Table<Long> gold = member.table("gold", Codecs.int64());
      Estate.serve(
          member,
          w -> {
            List<TableKey<byte[]>> keys = new ArrayList<>();
            for (int i = 0; i < KEYS; i++) keys.add(saves.key("k" + i));
            switch (w[0]) {
              case "keep" -> saves.history().keepFor(Duration.ofDays(1));
              case "fill" -> {
                for (int i = 0; i < KEYS; i++)
                  saves.expiringAfter(Duration.ofSeconds(8)).put("k" + i, Rig.noise(BYTES));
              }
              case "reset" ->
                  member.withTimeout(Duration.ofSeconds(10)).transact(RESET, keys, null);
              default -> gold.put(w[1], 1L);
            }
            return "done";
          });
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.upSmall();
          var first = e.instance("first", Game.class);
          if (!e.control) first.must("keep");
          first.must("fill");
          first.close();
          Rig.sleep(9000);
          var game = e.instance("game", Game.class);
          game.must("gold ada");
          String reset = game.show("reset");
          String other = game.show("gold ada");
          game.must("gold ada");
          String again = game.show("reset");
          Rig.say(Rig.sh("grep -m 2 -E 'ERROR|Exception' " + e.dir + "/game.log | cut -c1-250"));
          return new Estate.Verdict(
              (reset + again).contains("internal error"),
              "the transaction commits or is refused, and other calls go on",
              "%s; a put on another table: %s; the repeat: %s"
                  .formatted(reset.split(";")[0], other, again.split(";")[0]));
        });
  }
}
