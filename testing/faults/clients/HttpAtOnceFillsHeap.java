import dev.leasehold.*;
import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/**
 * A member with 512 MiB of heap gets every kind of large HTTP work at once: reads, reads of many
 * keys, pages of an index and of history, watches, writes and results. The values have 1 MB in many
 * small objects, and can change, so each read has its own copy. Some clients take no answer. It
 * tests the limits in the Javadoc of LeaseholdHttp. The member must not run out of heap, and must
 * serve every kind again within 10 s of the end. In the control the values are small.
 */
public class HttpAtOnceFillsHeap {
  public static class Item {
    public long id;
    public String name = "sword";
  }

  public static class Save {
    public int level;
    public List<Item> items = new ArrayList<>();
  }

  static final int KEYS = 200;
  static final Command<Save, Void, Save> SHOW =
      new Command<>("show", 1, Codecs.none(), Codecs.json(Save.class), (cell, none) -> cell.get());

  static Save save(int items, int level) {
    Save save = new Save();
    save.level = level;
    for (int i = 0; i < items; i++) save.items.add(new Item());
    return save;
  }

  public static void main(String[] args) throws Exception {
    if (args.length > 1) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).register(SHOW).start();
      member.table("save", Codecs.json(Save.class));
      Served.listen(member, args[2]);
      return;
    }
    int items = args.length == 1 ? 10 : 40_000;
    Rig rig = new Rig(1, 1, 380).up();
    String token = Served.token(rig, "all read:save write:save history:save run:show:save");
    Table<Save> saves =
        rig.member().withTimeout(Duration.ofSeconds(30)).table("save", Codecs.json(Save.class));
    saves.history().keepFor(Duration.ofDays(1));
    saves.index("level").create();
    saves.put("small", save(1, 0));
    for (int i = 0; i < KEYS; i++) saves.put("s" + i, save(items, 1));
    for (int i = 0; i < 30; i++) saves.put("s0", save(items, i));
    Served http = new Served(rig, HttpAtOnceFillsHeap.class, 7480, "-Xmx512m");
    String body = http.call(token, "GET", "tables/save/keys/s1", null).body();
    String some =
        IntStream.range(0, 12).mapToObj(i -> "\"s" + i + "\"").collect(Collectors.joining(","));
    String all =
        IntStream.range(0, KEYS).mapToObj(i -> "\"s" + i + "\"").collect(Collectors.joining(","));
    String[][] kinds = {
      {"GET", "tables/save/keys/sN", null},
      {"POST", "tables/save/get", "{\"keys\":[" + some + "]}"},
      {"POST", "tables/save/query", "{\"index\":[\"level\"]}"},
      {"GET", "tables/save/history/s0?limit=5", null},
      {"PUT", "tables/save/keys/sN", body},
      {"POST", "procedures/show/1", "{\"keys\":[{\"table\":\"save\",\"key\":\"sN\"}]}"},
      {"POST", "tables/save/get", "{\"keys\":[" + all + "]}"}
    };

    List<Socket> deaf = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      deaf.add(new Socket("127.0.0.1", 7480));
      String request = "GET /v1/tables/save/%s/s%d HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n";
      deaf.get(i)
          .getOutputStream()
          .write(request.formatted(i % 2 == 0 ? "watch" : "keys", i % KEYS, token).getBytes());
    }
    Map<String, Integer> answers = new ConcurrentSkipListMap<>();
    long end = Rig.now() + 40_000;
    ExecutorService clients = Executors.newCachedThreadPool();
    for (int i = 0; i < 280; i++) {
      int kind = i % kinds.length;
      clients.execute(
          () -> {
            for (; Rig.now() < end; Rig.sleep(100))
              answers.merge(kind + ":" + call(http, token, kinds[kind]), 1, Integer::sum);
          });
    }
    clients.shutdown();
    clients.awaitTermination(100, TimeUnit.SECONDS);
    for (Socket each : deaf) each.close();
    Rig.say("answers by kind and status: " + answers);

    Rig.sleep(10_000);
    List<Integer> after = Stream.of(kinds).limit(6).map(kind -> call(http, token, kind)).toList();
    long failures =
        Files.readAllLines(http.log).stream().filter(l -> l.contains("OutOfMemoryError")).count();
    Rig.say(
        "10 s later the kinds get " + after + ". " + failures + " lines name an OutOfMemoryError");
    Served.verdict(
        failures > 0 || after.stream().anyMatch(status -> status / 100 != 2),
        "HTTP's work filled the heap");
  }

  static int call(Served http, String token, String[] kind) {
    String key = "s" + (1 + ThreadLocalRandom.current().nextInt(KEYS - 1));
    String body = kind[2] == null || kind[0].equals("PUT") ? kind[2] : kind[2].replace("sN", key);
    return http.call(token, kind[0], kind[1].replace("sN", key), body).status();
  }
}
