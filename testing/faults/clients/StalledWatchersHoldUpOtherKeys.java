import dev.leasehold.*;
import java.io.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A machine with 150 watches of one large match is lost, so nothing takes their events. Another
 * client watches a key of 20 bytes in the same table. Its next event must reserve the table's
 * likely cost, and waits behind all of theirs, each of which holds its room for 10 s. 0.12.0 sent
 * it at once. It tests the Javadoc of LeaseholdHttp, by which only answers over 16 KiB share the
 * limited room. In the control the small key is in another table.
 */
public class StalledWatchersHoldUpOtherKeys {
  record Match(String state) {}

  public static void main(String[] args) throws Exception {
    if (args.length > 1) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).start();
      member.table("match", Codecs.json(Match.class));
      member.table("other", Codecs.json(Match.class));
      Served.listen(member, args[2]);
      return;
    }
    Rig rig = new Rig(1, 1, 170).up();
    String token = Served.token(rig, "spectators read:match read:other");
    new Served(rig, StalledWatchersHoldUpOtherKeys.class, 7480, "-Xmx2g");
    Leasehold game = rig.member();
    Table<Match> matches = game.table("match", Codecs.json(Match.class));
    Table<Match> small = game.table(args.length == 1 ? "other" : "match", Codecs.json(Match.class));
    small.put("small", new Match("lobby"));
    matches.put("large", new Match("lobby"));

    Socket sound = watch(token, small.name() + "/watch/small");
    BufferedReader lines = new BufferedReader(new InputStreamReader(sound.getInputStream()));
    CompletableFuture<Boolean> seen =
        CompletableFuture.supplyAsync(() -> lines.lines().anyMatch(line -> line.contains("begun")));
    List<Socket> stalled = new ArrayList<>();
    for (int i = 0; i < 150; i++) stalled.add(watch(token, "match/watch/large"));
    Rig.sleep(2000);
    // The sockets' buffers take the first state.
    for (String letter : List.of("a", "b")) {
      matches.put("large", new Match(letter.repeat(3_000_000)));
      Rig.sleep(3000);
    }

    long began = Rig.now();
    small.put("small", new Match("begun"));
    Boolean hasCome = seen.completeOnTimeout(null, 20, TimeUnit.SECONDS).get();
    long took = Rig.now() - began;
    Served.need(!Boolean.FALSE.equals(hasCome), "the sound watch stays open");
    Rig.say(
        "beside %d stalled watches, the small event %s after %d ms"
            .formatted(stalled.size(), hasCome == null ? "has not come" : "came", took));
    Served.verdict(took > 5000, "a small event waited for other clients' large ones");
  }

  static Socket watch(String token, String path) throws IOException {
    Socket client = new Socket();
    client.setReceiveBufferSize(1 << 16);
    client.connect(new InetSocketAddress("127.0.0.1", 7480));
    client
        .getOutputStream()
        .write(
            "GET /v1/tables/%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(path, token)
                .getBytes());
    return client;
  }
}
