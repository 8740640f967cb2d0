import dev.leasehold.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A cluster of real server processes on loopback, and the command line that an operator has for it.
 */
class Ops {
  static final String CP = System.getProperty("java.class.path");
  static final List<Process> ALL = new CopyOnWriteArrayList<>();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> ALL.forEach(Process::destroyForcibly)));
  }

  interface Body {
    boolean faulty(boolean control) throws Exception;
  }

  /** Exits with 1 if the fault showed, 0 if not, and 2 if the program could not run. */
  static void main(String[] args, Body body) {
    try {
      boolean faulty = body.faulty(List.of(args).contains("control"));
      say(faulty ? "FAULT" : "ok");
      System.exit(faulty ? 1 : 0);
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(2);
    }
  }

  record Result(int code, String out) {
    public String toString() {
      return "[exit " + code + "] " + out.strip().replace("\n", "\n         | ");
    }
  }

  record Running(Process process, Path log) {
    String out() {
      try {
        return new String(Files.readAllBytes(log));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    Result await() throws Exception {
      return new Result(process.waitFor(), out());
    }

    boolean says(String text, int seconds) {
      for (long end = Rig.now() + seconds * 1000L; Rig.now() < end; Rig.sleep(20)) {
        boolean alive = process.isAlive();
        if (out().contains(text)) return true;
        if (!alive) return false;
      }
      return false;
    }

    void signal(String name) {
      Rig.sh("kill -" + name + " " + process.pid());
    }
  }

  final Path dir = Files.createTempDirectory("ops"), file = dir.resolve("cluster.properties");
  final Map<String, Running> servers = new LinkedHashMap<>();
  final List<String> listed = new ArrayList<>();
  String coordinators, cp = CP;

  Ops(String coordinators, String... shards) throws Exception {
    this(CP, List.of(), coordinators, shards);
  }

  Ops(String cp, List<String> options, String coordinators, String... shards) throws Exception {
    this.cp = cp;
    this.coordinators = coordinators;
    List<String> a = new ArrayList<>(List.of("init", "--coordinators", coordinators));
    a.addAll(options);
    listed.addAll(List.of(coordinators.split(",")));
    for (String s : shards) {
      a.add("--shard");
      a.add(s);
      listed.addAll(List.of(s.split(",")));
    }
    must(a.toArray(String[]::new));
  }

  /** The addresses of the servers with these numbers. */
  static String at(int... numbers) {
    StringJoiner j = new StringJoiner(",");
    for (int i : numbers) j.add("127.0.0.1:" + (7400 + 10 * i));
    return j.toString();
  }

  static void say(Object s) {
    Rig.say(String.valueOf(s));
  }

  static void need(boolean holds, Object otherwise) {
    if (!holds) throw new IllegalStateException(String.valueOf(otherwise));
  }

  /**
   * Limits what some ports send ("sport") or are sent ("dport") to 16 Mbit/s, so that a little data
   * takes as long as much would.
   */
  static void slow(String way, String ports) {
    String tc =
        Rig.sh(
            "tc qdisc add dev lo root handle 1: htb default 1 && tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 65536"
                + " && tc class add dev lo parent 1: classid 1:2 htb rate 16mbit burst 128k quantum 65536 && for p in "
                + ports
                + "; do tc filter add dev lo parent 1: protocol ip u32 match ip "
                + way
                + " $p 0xffff flowid 1:2 || exit; done && echo shaped");
    need(tc.endsWith("shaped"), tc);
  }

  static void fast() {
    Rig.sh("tc qdisc del dev lo root");
  }

  Ops up() throws Exception {
    up(String.join(",", listed));
    return this;
  }

  void up(String addresses) throws Exception {
    start(addresses);
    ready(addresses);
  }

  void start(String addresses) throws Exception {
    for (String a : addresses.split(","))
      servers.put(
          a,
          java(
              cp,
              List.of("-XX:+UseSerialGC", "-Xmx2g", "-Xmn48m"),
              "server",
              "--listen",
              a,
              "--data",
              data(a).toString()));
  }

  void ready(String addresses) {
    for (String a : addresses.split(","))
      need(servers.get(a).says("ready " + a, 120), a + " is not ready: " + servers.get(a).out());
  }

  Path data(String address) {
    return dir.resolve("data-" + address.replace(':', '-'));
  }

  /** SIGTERM. */
  void stop(String addresses) throws Exception {
    for (String a : addresses.split(",")) servers.get(a).process.destroy();
    for (String a : addresses.split(",")) servers.remove(a).process.waitFor();
  }

  void kill(String addresses) throws Exception {
    for (String a : addresses.split(",")) servers.remove(a).process.destroyForcibly().waitFor();
  }

  void killAll() throws Exception {
    kill(String.join(",", servers.keySet()));
  }

  void wipe(String addresses) {
    for (String a : addresses.split(",")) Rig.sh("rm -rf " + data(a));
  }

  String path(String name) {
    return dir.resolve(name).toString();
  }

  Running java(String classPath, List<String> jvm, String... words) throws Exception {
    List<String> c =
        new ArrayList<>(List.of("java", "-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + dir));
    c.addAll(jvm);
    c.addAll(List.of("-cp", classPath, "dev.leasehold.server.Main", words[0]));
    if (!List.of(words).contains("--config")) c.addAll(List.of("--config", file.toString()));
    c.addAll(List.of(words).subList(1, words.length));
    Path log = Files.createTempFile(dir, words[0], ".log");
    ProcessBuilder b = new ProcessBuilder(c).redirectErrorStream(true).redirectOutput(log.toFile());
    b.environment().put("LC_ALL", "C.UTF-8");
    Process p = b.start();
    ALL.add(p);
    return new Running(p, log);
  }

  Running begin(String... words) throws Exception {
    return java(cp, List.of("-XX:+UseSerialGC", "-Xmx1g"), words);
  }

  Result run(String... words) throws Exception {
    return begin(words).await();
  }

  Result runWith(String classPath, String... words) throws Exception {
    return java(classPath, List.of("-XX:+UseSerialGC", "-Xmx1g"), words).await();
  }

  String must(String... words) throws Exception {
    Result r = run(words);
    need(r.code == 0, String.join(" ", words) + ": " + r);
    return r.out.strip();
  }

  String leader(String group) throws Exception {
    return run("status")
        .out
        .lines()
        .map(l -> l.split(" +"))
        .filter(w -> w.length > 2 && w[0].equals(group) && w[2].equals("leader"))
        .findFirst()
        .orElseThrow()[1];
  }

  /**
   * The manual's steps for a dead server on a new address. All servers read the one edited file at
   * their next start.
   */
  void replace(String dead, String successor) throws Exception {
    Running replace = begin("replace", "--old", dead, "--new", successor);
    need(replace.says("Start a server", 60), replace.out());
    up(successor);
    need(replace.await().code == 0 && replace.out().contains("Done"), replace.out());
    for (String coordinator : coordinators.split(",")) {
      stop(coordinator);
      up(coordinator);
    }
    say("replaced " + dead + " by " + successor + ", and restarted the coordinators");
  }

  Leasehold member(Procedure<?, ?>... procedures) {
    return Leasehold.builder()
        .coordinators(coordinators)
        .register(procedures)
        .timeout(java.time.Duration.ofSeconds(10))
        .start();
  }
}
