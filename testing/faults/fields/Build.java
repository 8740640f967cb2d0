import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.node.*;
import dev.leasehold.*;
import java.io.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A helper: one build of a game in a process of its own. Its table "player" holds the class that it
 * is given, which has a field "gold". It answers one line for each line that it is sent.
 */
class Build implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();
  final String name;
  final Process process;
  final BufferedReader out;
  final PrintStream in;

  Build(Class<?> type) throws IOException {
    this(type, null);
  }

  /** {@code jars} is the class path of an earlier release, or null. */
  Build(Class<?> type, String jars) throws IOException {
    this(Build.class, type.getName(), jars);
    if (!quietly("open").equals("ok")) throw new IOException(ask("open"));
  }

  Build(Class<?> main, String argument, String jars) throws IOException {
    name =
        argument.replaceAll(".*\\$", "")
            + (jars == null ? "" : jars.replaceAll("(?s).*leasehold-core(-[0-9.]+)\\.jar.*", "$1"));
    process =
        new ProcessBuilder(
                "java",
                "-Xmx512m",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-cp",
                jars == null ? Rig.CP : Rig.CP.split(":")[0] + ":" + jars,
                main.getName(),
                argument)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    out = new BufferedReader(new InputStreamReader(process.getInputStream()));
    in = new PrintStream(process.getOutputStream(), true);
    if (!"joined".equals(out.readLine())) throw new IOException(name + " did not start");
  }

  String quietly(String line) throws IOException {
    in.println(line);
    return Objects.requireNonNull(out.readLine(), "the process has ended");
  }

  String ask(String line) throws IOException {
    String answer = quietly(line);
    Rig.say(name + ": " + line + " -> " + answer);
    return answer;
  }

  boolean fails(String line) throws IOException {
    return ask(line).contains("Exception");
  }

  void signal(String signal) {
    Rig.sh("kill -" + signal + " " + process.pid());
  }

  @Override
  public void close() throws InterruptedException {
    in.close();
    if (!process.waitFor(15, TimeUnit.SECONDS)) process.destroyForcibly();
  }

  interface Scene {
    boolean findsFault(Rig rig) throws Exception;
  }

  static void check(Scene scene) {
    int code = 2;
    try {
      code = scene.findsFault(new Rig(1, 1, 380).up()) ? 1 : 0;
      System.out.println(code == 1 ? "FAULT" : "ok");
    } catch (Throwable e) {
      e.printStackTrace();
    }
    System.exit(code);
  }

  static void retire(Rig rig, String table, String path) throws Exception {
    Rig.say(rig.cli("schema", table, "--retire", path, "--save", rig.dir + "/" + Rig.now()));
  }

  static Class<Object> type;
  static Table<Object> players, archive;

  static JsonNode tree(String json) {
    try {
      return JSON.readTree(json.replace('\'', '"'));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Object parse(String json) {
    return JSON.convertValue(tree(json), type);
  }

  static Object with(Object player, String changes) {
    ObjectNode fields = player == null ? JSON.createObjectNode() : JSON.valueToTree(player);
    return JSON.convertValue(fields.<JsonNode>setAll((ObjectNode) tree(changes)), type);
  }

  static long gold(Object player) {
    return player == null ? 0 : JSON.valueToTree(player).path("gold").asLong();
  }

  static Object plus(Object player, long gold) {
    return with(player, "{'gold':" + (gold(player) + gold) + "}");
  }

  interface Answers {
    Object to(String[] words, RequestId id) throws Exception;
  }

  /** A line may end with " #" and a request id. */
  static void serve(Leasehold member, Answers answers) throws IOException {
    System.out.println("joined");
    BufferedReader lines = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = lines.readLine()) != null; ) {
      String[] parts = line.split(" #");
      try {
        System.out.println(
            answers.to(parts[0].split(" "), parts.length > 1 ? RequestId.parse(parts[1]) : null));
      } catch (Exception e) {
        String said = (e + (e.getCause() == null ? "" : " / " + e.getCause())).replace('\n', ' ');
        System.out.println(said.substring(0, Math.min(300, said.length())));
      }
    }
    member.close();
    System.exit(0);
  }

  static String ok(Runnable call) {
    call.run();
    return "ok";
  }

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    type = (Class<Object>) Class.forName(args[0]);
    Codec<Object> codec = Codecs.json(type);
    Command<Object, Long, Long> earn =
        new Command<>(
            "earn",
            1,
            Codecs.int64(),
            Codecs.int64(),
            (cell, gold) -> {
              cell.set(plus(cell.get(), gold));
              return gold(cell.get());
            });
    Command<Object, String, Object> edit =
        new Command<>(
            "edit",
            1,
            Codecs.string(),
            codec,
            (cell, changes) -> {
              cell.set(with(cell.get(), changes));
              return cell.get();
            });
    Command<Object, Object, Void> store =
        new Command<>(
            "store",
            1,
            codec,
            Codecs.none(),
            (cell, player) -> {
              cell.set(player);
              return null;
            });
    Command<Object, Long, Long> remove =
        new Command<>(
            "remove",
            1,
            Codecs.int64(),
            Codecs.int64(),
            (cell, afterSeconds) -> {
              long gold = gold(cell.get());
              if (afterSeconds == 0) cell.set(null);
              else cell.expireAfter(Duration.ofSeconds(afterSeconds));
              return gold;
            });
    Transfer<Object, Object, Long, Object> pay =
        new Transfer<>(
            "pay",
            1,
            Codecs.int64(),
            codec,
            (from, to, gold) -> {
              from.set(plus(from.get(), -gold));
              to.set(plus(to.get(), gold));
              return to.get();
            });
    Leasehold member =
        Leasehold.builder()
            .coordinators(Rig.addr(0))
            .register(earn, edit, store, remove, pay)
            .start();
    serve(
        member,
        (w, id) ->
            switch (w[0]) {
              case "open" ->
                  ok(
                      () -> {
                        players = member.table("player", codec);
                        archive = member.table("archive", codec);
                      });
              case "get" -> players.get(w[1]);
              case "put" -> ok(() -> players.put(w[1], parse(w[2]), id));
              case "create" -> players.putIfAbsent(w[1], parse(w[2]), id);
              case "swap" -> players.compareAndSet(w[1], parse(w[2]), parse(w[3]), id);
              case "putAll" -> ok(() -> players.putAll(Map.of(w[1], parse(w[2]))));
              case "update" -> players.update(w[1], player -> with(player, w[2]), id);
              case "delete" -> ok(() -> players.delete(w[1], id));
              case "prefer" -> ok(() -> players.prefer(w[1]));
              case "earn" -> players.apply(w[1], earn, Long.valueOf(w[2]), id);
              case "edit" -> players.apply(w[1], edit, w[2], id);
              case "store" -> players.apply(w[1], store, parse(w[2]), id);
              case "remove" -> players.apply(w[1], remove, 0L, id);
              case "expire" ->
                  players.expiringAfter(Duration.ofDays(1)).apply(w[1], remove, 1L, id);
              case "pay" -> member.transact(pay, archive.key(w[1]), players.key(w[2]), 1L, id);
              default -> throw new IllegalArgumentException(w[0]);
            });
  }
}
