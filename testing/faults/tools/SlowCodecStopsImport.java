import dev.leasehold.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.*;

/**
 * A table's own codec takes 3 ms a call, as one that asks a service for a key does. An import of
 * 2,000 small lines has the member check 1,000 at once, which takes longer than the command waits.
 * It ends with "no member that has opened it answers. Start one", however often it is run. In the
 * control the codec is quick. 0.12.0 imports the file.
 *
 * <p>Promise (data.md): the commands refuse only if no member that has opened the table runs.
 */
public class SlowCodecStopsImport {
  static final class Sealed implements Codec<String> {
    public String kind() {
      return "slow";
    }

    public byte[] encode(String value) {
      Rig.sleep(Site.control ? 0 : 3);
      return value.getBytes(StandardCharsets.UTF_8);
    }

    public String decode(byte[] bytes) {
      Rig.sleep(Site.control ? 0 : 3);
      return new String(bytes, StandardCharsets.UTF_8);
    }
  }

  public static void main(String[] args) {
    Site.run(args, SlowCodecStopsImport::play);
  }

  static Site.Verdict play() throws Exception {
    Site site = new Site().up(7400, 1, 1);
    site.member().table("mail", new Sealed()).put("ada", "hello");
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < 2000; i++) lines.add("{\"key\":\"p%d\",\"text\":\"hello\"}".formatted(i));
    Files.write(site.dir.resolve("mail.jsonl"), lines);
    Site.Ran ran = site.cli("import", "mail", "mail.jsonl");
    return new Site.Verdict(ran.exit() != 0, "exit 0", ran.toString());
  }
}
