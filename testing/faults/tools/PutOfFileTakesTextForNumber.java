import dev.leasehold.*;
import java.nio.file.*;

/**
 * An operator writes 1000000 into a file with an editor, which ends the line, and gives it to `put
 * --file` for a table of numbers. Its eight bytes are stored as 3.5 quintillion gold, and the
 * command exits with 0. In the control the number has one digit less, and is refused.
 *
 * <p>Promise (data.md): "A table of numbers takes no text".
 */
public class PutOfFileTakesTextForNumber {
  public static void main(String[] args) {
    Site.run(args, PutOfFileTakesTextForNumber::play);
  }

  static Site.Verdict play() throws Exception {
    Site site = new Site().up(7400, 1, 1);
    Table<Long> gold = site.member().table("gold", Codecs.int64());
    gold.put("ada", 5L);
    long meant = Site.control ? 100_000 : 1_000_000;
    Files.writeString(site.dir.resolve("ada.txt"), meant + "\n");
    Site.Ran ran = site.cli("put", "gold/ada", "--file", "ada.txt");
    long after = gold.get("ada");
    return new Site.Verdict(after != 5 && after != meant, "5 or " + meant, after + " after " + ran);
  }
}
