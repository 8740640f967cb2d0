/**
 * ada has 100 gold, and gives 60 to bo with Cell.send. Support puts ada back to before the gift
 * with `restore-key --yes`, without `--one-sided`. The command names no other key, asks nothing and
 * exits with 0, and the 60 gold exist twice. In the control the gift is a transaction, and the same
 * command names bo and refuses.
 *
 * <p>Promise (docs/history.md): restore-key names the other keys and asks again before it undoes
 * one side of a trade. The page words this for transactions; docs/timers.md offers send for gold
 * and items, and says nothing of the missing question.
 *
 * <p>Cause: a write's record has only the keys of its transaction (Recorder.partners), and nothing
 * of what it sent. RestoreKeyCommand.partnersAfter goes by those alone.
 */
public class RestoreKeyUndoesSendUnasked {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.upSmall();
          var shop = e.instance("shop", Shop.class);
          shop.must("keep");
          shop.must("put ada 100");
          shop.must("put bo 0");
          shop.must((e.control ? "trade" : "gift") + " ada bo");
          Camp.need(Camp.within(20, () -> shop.call("get bo").equals("60")), "the gift arrives");
          String record =
              e.operate("history", "gold/ada")
                  .lines()
                  .filter(line -> line.contains("(none) -> 100"))
                  .findFirst()
                  .orElseThrow()
                  .split(" ")[0];
          e.operate("history", "gold/bo");
          var ran = e.cli("restore-key", "gold/ada", "--to", record, "--yes");
          Rig.say("restore-key: " + ran);
          long all = Long.parseLong(shop.must("get ada")) + Long.parseLong(shop.must("get bo"));
          return new Camp.Verdict(
              all != 100,
              "100 gold in all, unless --one-sided is given",
              "%d gold, exit %d".formatted(all, ran.exit()));
        });
  }
}
