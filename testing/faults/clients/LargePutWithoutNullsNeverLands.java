import dev.leasehold.*;
import java.util.*;
import java.util.stream.*;

/**
 * A client whose library leaves out nulls puts a map of 120,000 tiles, which is stored in 3.6 MB,
 * over an equal one. The search for dropped fields outlasts the call's timeout, so each of three
 * tries gets 503, on an idle member with a heap of 2 GB. 0.12.0 took it. It tests "A body may have
 * 6 MiB" (http.md). In the control the body has its nulls.
 */
public class LargePutWithoutNullsNeverLands {
  record Tile(int x, int y, String owner) {}

  record Land(List<Tile> tiles) {}

  public static void main(String[] args) throws Exception {
    if (args.length > 1) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).start();
      member.table("land", Codecs.json(Land.class));
      Served.listen(member, args[2]);
      return;
    }
    Rig rig = new Rig(1, 1, 170).up();
    String token = Served.token(rig, "editor read:land write:land");
    Served http = new Served(rig, LargePutWithoutNullsNeverLands.class, 7480, "-Xmx2g");
    String tile = Served.json("{'x':%d,'y':%d" + (args.length == 1 ? ",'owner':null}" : "}"));
    String body =
        IntStream.range(0, 120_000)
            .mapToObj(i -> tile.formatted(i % 300, i / 300))
            .collect(Collectors.joining(",", "{\"tiles\":[", "]}"));
    String path = "tables/land/keys/world";
    Served.need(http.call(token, "PUT", path, body).status() == 204, "the key is created");
    int failed = 0;
    for (int i = 0; i < 3; i++) {
      long began = Rig.now();
      Served.Reply put = http.call(token, "PUT", path, body);
      Rig.say("after " + (Rig.now() - began) + " ms: " + put);
      if (put.status() == 204) break;
      failed++;
      Rig.sleep(4000);
    }
    Served.verdict(failed == 3, "a sound PUT never lands");
  }
}
