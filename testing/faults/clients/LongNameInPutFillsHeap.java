import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.TimeUnit;

/**
 * One PUT of 180 KB has a map's key of 40,000 letters, above a list of 10,000 small objects. The
 * search for dropped fields keeps two paths for each object, each with that name in it, and the
 * member runs out of its heap of 512 MB. 0.12.0 took it. It tests the Javadoc of LeaseholdHttp on
 * its share of the heap. In the control the name is short.
 */
public class LongNameInPutFillsHeap {
  record Tile(int x, int y, String owner) {}

  record Land(Map<String, List<Tile>> layers) {}

  public static void main(String[] args) throws Exception {
    if (args.length > 1) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).start();
      member.table("land", Codecs.json(Land.class));
      Served.listen(member, args[2]);
      return;
    }
    Rig rig = new Rig(1, 1, 170).up();
    String token = Served.token(rig, "editor read:land write:land");
    Path options = rig.dir.resolve("options");
    Files.writeString(options, "-Xmx512m -XX:+ExitOnOutOfMemoryError");
    Served http = new Served(rig, LongNameInPutFillsHeap.class, 7480, "@" + options);
    String path = "tables/land/keys/world";
    Served.need(http.call(token, "PUT", path, "{\"layers\":{}}").status() == 204, "a first PUT");

    String body =
        "{'layers':{'%s':[%s]}}"
            .formatted(
                "n".repeat(args.length == 1 ? 6 : 40_000),
                String.join(",", Collections.nCopies(10_000, "{'x':1,'y':1}")));
    Served.Reply put = http.call(token, "PUT", path, Served.json(body));
    Rig.say("a body of " + body.length() + " bytes gets " + put);
    if (put.status() != 204) http.process.waitFor(15, TimeUnit.SECONDS);
    Served.verdict(
        Files.readString(http.log).contains("OutOfMemoryError"), "one PUT filled the heap");
  }
}
