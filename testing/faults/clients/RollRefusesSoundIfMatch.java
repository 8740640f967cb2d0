import dev.leasehold.*;
import java.net.*;
import java.net.http.*;
import java.nio.file.*;
import java.util.*;

/**
 * A member of 0.12.0 and one of this build serve HTTP side by side. A client reads a bag through
 * one, and puts it with If-Match through the other. Nobody else writes, and yet it gets 412 both
 * ways, because the releases give another ETag to any value with a Map or a Set of two entries. It
 * tests W4, "If-Match compares contents", in the roll of upgrading.md. In the control the bag has
 * one entry.
 */
public class RollRefusesSoundIfMatch {
  record Bag(Map<String, Integer> items) {}

  public static void main(String[] args) throws Exception {
    if (args.length > 1) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).start();
      member.table("bag", Codecs.json(Bag.class));
      Served.listen(member, args[2]);
      return;
    }
    Rig rig = new Rig(1, 1, 170).up();
    startOld(rig, System.getenv("JARS_0_12_0"));
    String token = Served.token(rig, "shop read:bag write:bag");
    new Served(rig, RollRefusesSoundIfMatch.class, 7481, "-Xmx512m");
    String path = "tables/bag/keys/ada";
    String bag = args.length == 1 ? "{'items':{'axe':1}}" : "{'items':{'axe':1,'bow':2}}";
    Served.need(call(7480, token, "PUT", path, bag).status() == 204, "a first PUT");
    boolean isRefused = false;
    for (int[] ports : new int[][] {{7480, 7481}, {7481, 7480}}) {
      String tag = call(ports[0], token, "GET", path, "").etag();
      Served.Reply put = call(ports[1], token, "PUT", path, bag, "If-Match", tag);
      Rig.say("read at " + ports[0] + ", put at " + ports[1] + ": " + put);
      isRefused |= put.status() == 412;
    }
    Served.verdict(isRefused, "an If-Match of the present value was refused");
  }

  static void startOld(Rig rig, String release) throws Exception {
    String jars = Rig.CP.split(":")[0] + ":" + release;
    for (String jar : Served.classPath().split(":"))
      if (jar.contains("/io/netty/")) jars += ":" + jar;
    Path classes = Files.createTempDirectory("old"), log = rig.dir.resolve("old.log");
    Rig.sh(
        "javac -proc:none -nowarn -encoding UTF-8 -d %s -cp '%s' $(find %s -name '*.java')"
            .formatted(classes, jars, ".leasehold/releases/0.12.0/leasehold-http/src/main"));
    String main = "RollRefusesSoundIfMatch";
    new ProcessBuilder("java", "-cp", jars + ":" + classes, main, "serve", rig.coords, "7480")
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
    for (long end = Rig.now() + 60_000;
        !Files.readString(log).contains("listening");
        Rig.sleep(100))
      Served.need(Rig.now() < end, "the old member starts: " + Files.readString(log));
  }

  static Served.Reply call(
      int port, String token, String method, String path, String body, String... headers)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/" + path))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + token)
            .header("Idempotency-Key", Served.newKey())
            .method(method, HttpRequest.BodyPublishers.ofString(Served.json(body)));
    if (headers.length > 0) request.headers(headers);
    HttpResponse<String> got =
        HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Served.Reply(
        got.statusCode(), got.body(), got.headers().firstValue("etag").orElse(null));
  }
}
