/**
 * A key's time to live has run out, and no sweep has come to it yet. Support runs `restore-key` to
 * its last value. The command says that the key "has that value already" and exits with 0, though
 * every read finds it absent. In the control the key is read first, and the command refuses.
 *
 * <p>Promises: a due key is absent to every read and write; a restore of an expired state fails.
 *
 * <p>Cause: RestoreKeyCommand.read takes the newest record's after() for the present value, and
 * does not look at its expiry time.
 */
public class RestoreKeySaysExpiredKeyHasValue {
  public static void main(String[] args) {
    Camp.run(
        args,
        e -> {
          e.upSmall();
          var shop = e.instance("shop", Shop.class);
          var reader = e.instance("reader", Shop.class);
          shop.must("keep");
          shop.must("put-for ada 100 3");
          shop.close();
          Rig.sleep(4000);
          if (e.control) reader.must("get ada");
          String record =
              e.operate("history", "gold/ada")
                  .lines()
                  .filter(line -> line.contains("(none) -> 100"))
                  .findFirst()
                  .orElseThrow()
                  .split(" ")[0];
          var ran = e.cli("restore-key", "gold/ada", "--to", record, "--yes");
          String value = reader.must("get ada");
          return new Camp.Verdict(
              ran.exit() == 0 && !value.equals("100"),
              "the command fails, or the key has the value",
              ran.toString().replace('\n', ' ') + " The key reads as " + value);
        });
  }
}
