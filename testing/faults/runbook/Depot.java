import dev.leasehold.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/**
 * A cluster as an operator runs it. Servers are numbered, and each has its own copy of the file.
 */
final class Depot {
  interface Body {
    /** Returns whether the bug showed. */
    boolean play(boolean control) throws Exception;
  }

  record Said(int status, String text) {
    @Override
    public String toString() {
      return "[" + status + "] " + text;
    }
  }

  /** A command that is under way. */
  record Running(Process process, Path out) {
    String text() throws Exception {
      return new String(Files.readAllBytes(out)).trim();
    }

    Said await(int seconds) throws Exception {
      if (!process.waitFor(seconds, TimeUnit.SECONDS)) {
        process.destroyForcibly().waitFor();
        return new Said(-1, text());
      }
      return new Said(process.exitValue(), text());
    }

    boolean says(String words, int seconds) throws Exception {
      for (long end = Rig.now() + seconds * 1000L; Rig.now() < end; Rig.sleep(20)) {
        boolean alive = process.isAlive();
        if (text().contains(words)) return true;
        if (!alive) break;
      }
      return false;
    }
  }

  final Path dir = Files.createTempDirectory("depot");
  final Path file = dir.resolve("c.properties");
  final Map<Integer, Process> p = new ConcurrentSkipListMap<>();
  final List<String> options = new ArrayList<>(List.of("-Xmx2g", "-XX:+UseShenandoahGC"));
  final List<String> commandOptions = new ArrayList<>(List.of("-Xmx1g", "-XX:TieredStopAtLevel=1"));
  final Map<String, String> env = new HashMap<>();
  final List<Integer> founders = new ArrayList<>();

  static void run(String[] args, Body body) {
    int exit = 2;
    try {
      exit = body.play(List.of(args).contains("control")) ? 1 : 0;
      Rig.say(exit == 1 ? "the bug showed" : "the bug did not show");
    } catch (Throwable e) {
      e.printStackTrace();
    }
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().halt(exit);
  }

  static void need(boolean holds, Object what) {
    if (!holds) throw new IllegalStateException("set-up failed: " + what);
  }

  static String host = "127.0.0.1";

  static String addr(int i) {
    return host + ":" + (7400 + 10 * i);
  }

  static String list(Collection<Integer> servers) {
    return servers.stream().map(Depot::addr).collect(Collectors.joining(","));
  }

  static String list(int... servers) {
    return list(IntStream.of(servers).boxed().toList());
  }

  Depot() throws Exception {}

  /** Takes the first server's number, and then the sizes of the coordinator and of each shard. */
  Depot init(int first, int[] sizes, String... more) throws Exception {
    List<String> init = new ArrayList<>(List.of("init"));
    for (int size : sizes) {
      List<Integer> group = IntStream.range(first, first += size).boxed().toList();
      init.addAll(List.of(founders.isEmpty() ? "--coordinators" : "--shard", list(group)));
      founders.addAll(group);
    }
    init.addAll(List.of(more));
    must(init.toArray(String[]::new));
    return this;
  }

  static Depot of(int first, int... sizes) throws Exception {
    return new Depot().init(first, sizes);
  }

  Depot up() throws Exception {
    for (int i : founders) start(i);
    must("begin");
    for (int i : founders) need(ready(i, 90), "server " + i + ": " + tail(i, 5));
    Rig.say("servers ready");
    return this;
  }

  /** Gives a server the present file, and starts it. */
  void start(int i) throws Exception {
    Files.copy(file, dir.resolve(i + ".properties"), StandardCopyOption.REPLACE_EXISTING);
    restart(i);
  }

  /** Starts a server with the file that it has. */
  void restart(int i) throws Exception {
    List<String> c = new ArrayList<>(List.of(Rig.JAVA, "-XX:+ExitOnOutOfMemoryError"));
    c.addAll(options);
    c.addAll(List.of("-Djava.io.tmpdir=" + dir, "-cp", Rig.CP, "dev.leasehold.server.Main"));
    c.addAll(
        List.of("server", "--config", dir + "/" + i + ".properties", "--listen", Depot.addr(i)));
    c.addAll(List.of("--data", "" + data(i), "--http", "" + (9400 + i)));
    ProcessBuilder b = new ProcessBuilder(c).redirectErrorStream(true);
    b.environment().putAll(env);
    p.put(i, b.redirectOutput(ProcessBuilder.Redirect.appendTo(log(i).toFile())).start());
  }

  void kill(int... servers) throws Exception {
    for (int i : servers) p.get(i).destroyForcibly();
    for (int i : servers) p.get(i).waitFor();
  }

  void stop(int i) throws Exception {
    p.get(i).destroy();
    p.get(i).waitFor();
  }

  void down() throws Exception {
    for (int i : p.keySet()) kill(i);
  }

  void empty(int i) {
    Rig.sh("rm -rf " + data(i));
  }

  static void signal(String name, Process process) {
    Rig.sh("kill -" + name + " " + process.pid());
  }

  Path data(int i) {
    return dir.resolve("d" + i);
  }

  Path log(int i) {
    return dir.resolve(i + ".log");
  }

  boolean ready(int i, int seconds) {
    for (long end = Rig.now() + seconds * 1000L; p.get(i).isAlive(); Rig.sleep(100)) {
      if (Rig.http(i, "/ready") != null) return true;
      if (Rig.now() >= end) break;
    }
    return false;
  }

  String tail(int i, int lines) {
    return Rig.sh("tail -n " + lines + " " + log(i) + " | cut -c1-400");
  }

  Running begin(String... a) throws Exception {
    List<String> c = new ArrayList<>(List.of(Rig.JAVA, "-Djava.io.tmpdir=" + dir));
    c.addAll(commandOptions);
    c.addAll(List.of("-cp", Rig.CP, "dev.leasehold.server.Main", a[0]));
    if (!a[0].equals("certs") && !List.of(a).contains("--config")) {
      c.addAll(List.of("--config", "" + file));
    }
    c.addAll(List.of(a).subList(1, a.length));
    Path out = Files.createTempFile(dir, "said", "");
    ProcessBuilder b = new ProcessBuilder(c).directory(dir.toFile()).redirectErrorStream(true);
    return new Running(b.redirectOutput(out.toFile()).start(), out);
  }

  Said cli(String... a) throws Exception {
    return begin(a).await(200);
  }

  String must(String... a) throws Exception {
    Said said = cli(a);
    need(said.status == 0, List.of(a) + " " + said);
    return said.text;
  }

  Said show(String... a) throws Exception {
    Said said = cli(a);
    Rig.say(String.join(" ", a) + " " + said);
    return said;
  }

  /** Runs a command that edits the file, and starts these servers once it has. */
  Running withNew(List<Integer> servers, String... a) throws Exception {
    Running command = begin(a);
    need(command.says("now lists", 60), command.text());
    for (int i : servers) start(i);
    return command;
  }

  LeaseholdBuilder builder() throws Exception {
    return Leasehold.builder()
        .coordinators(Files.readString(file).replaceAll("(?s).*\ncoordinators=([^\n]*).*", "$1"));
  }

  Leasehold member(Procedure<?, ?>... procedures) throws Exception {
    return builder().register(procedures).start();
  }
}
