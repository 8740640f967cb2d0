import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/** A cluster whose servers each have a folder and a copy of the file, and its operator's steps. */
class Site {
  static final int KEYS = 60;
  static final String NEW = Rig.CP;
  final Path dir = Files.createTempDirectory("site"), file = dir.resolve("c.properties");
  final Map<Integer, Process> running = new ConcurrentSkipListMap<>();
  final Map<Integer, String> jars = new HashMap<>();
  final List<Member> members = new CopyOnWriteArrayList<>();
  final AtomicLongArray floor = new AtomicLongArray(KEYS), tried = new AtomicLongArray(KEYS);
  final AtomicLong answered = new AtomicLong(), wrong = new AtomicLong();
  String release = NEW;
  List<String> launcher = List.of();
  volatile String failure;
  int hosts;

  Site() throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(
        (t, e) -> {
          e.printStackTrace();
          System.exit(2);
        });
  }

  List<Integer> fresh(int n) {
    return IntStream.range(0, n).mapToObj(i -> hosts++).toList();
  }

  static String list(List<Integer> hosts) {
    return hosts.stream().map(Rig::addr).collect(Collectors.joining(","));
  }

  List<Integer> line(String name) throws IOException {
    Properties p = new Properties();
    p.load(new StringReader(Files.readString(file)));
    return Stream.of(p.getProperty(name, "").split(","))
        .filter(s -> s.contains(":"))
        .map(s -> (Integer.parseInt(s.split(":")[1].trim()) - 7400) / 10)
        .toList();
  }

  List<Integer> coordinators() throws IOException {
    return line("coordinators");
  }

  List<Integer> shard(int n) throws IOException {
    return line("shard." + n);
  }

  List<Integer> shards() throws IOException {
    List<Integer> live = new ArrayList<>();
    for (int n = 0; n < 40; n++) if (!shard(n).isEmpty()) live.add(n);
    return live;
  }

  void init(int size, int shards) throws Exception {
    Files.deleteIfExists(file);
    String c = "init --coordinators " + list(fresh(size));
    for (int i = 0; i < shards; i++) c += " --shard " + list(fresh(size));
    must(c);
    start(coordinators());
    for (int n : shards()) start(shard(n));
    if (release.equals(NEW)) must("begin");
    ready();
  }

  static List<String> java(String jars, String words) {
    List<String> c = new ArrayList<>(List.of("java", "-Xmx400m", "-XX:+UseSerialGC"));
    c.addAll(List.of("-XX:TieredStopAtLevel=1", "-cp", jars));
    c.addAll(List.of(words.split(" ")));
    return c;
  }

  void start(Collection<Integer> hosts) throws Exception {
    for (int i : hosts) {
      Path home = Files.createDirectories(dir.resolve("h" + i));
      Files.copy(file, home.resolve("c.properties"), StandardCopyOption.REPLACE_EXISTING);
      String words =
          "dev.leasehold.server.Main server --config %s/c.properties --listen %s --data %s --http %d"
              .formatted(home, Rig.addr(i), data(i), 9400 + i);
      List<String> command = new ArrayList<>(launcher);
      command.addAll(java(jars.getOrDefault(i, release), words));
      running.put(
          i,
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve(i + ".log").toFile()))
              .start());
    }
  }

  String data(int i) {
    return dir + "/h" + i + "/data";
  }

  void kill(Collection<Integer> hosts) throws Exception {
    List<Process> ended =
        List.copyOf(hosts).stream().map(running::remove).filter(Objects::nonNull).toList();
    ended.forEach(Process::destroyForcibly);
    for (Process p : ended) p.waitFor();
  }

  void signal(String name, Collection<Integer> hosts) {
    for (int i : hosts) Rig.sh("kill -" + name + " " + running.get(i).pid());
  }

  /** Runs a shell command for each host, with its data folder in place of "@". */
  void folders(Collection<Integer> hosts, String command) {
    for (int i : hosts) Rig.sh(command.replace("@", data(i)));
  }

  void destroy(Collection<Integer> hosts) throws Exception {
    kill(hosts);
    folders(hosts, "rm -rf @");
  }

  record Run(String words, Process process, Path out) {
    int end(int seconds) throws Exception {
      if (!process.waitFor(seconds, TimeUnit.SECONDS)) process.destroyForcibly().waitFor();
      Rig.say("$ " + words + " -> " + process.exitValue());
      System.out.print(Files.readString(out).indent(9));
      return process.exitValue();
    }
  }

  Run run(String words) throws Exception {
    Path out = Files.createTempFile(dir, "command", ".out");
    List<String> c = java(release, "dev.leasehold.server.Main " + words + " --config " + file);
    return new Run(
        words,
        new ProcessBuilder(c).redirectErrorStream(true).redirectOutput(out.toFile()).start(),
        out);
  }

  void must(String words) throws Exception {
    must(run(words));
  }

  void must(Run run) throws Exception {
    if (run.end(90) != 0) stuck("failed: " + run.words);
  }

  /** Starts a command that lists new servers, and starts them once it has. */
  Run growing(String words, List<Integer> hosts) throws Exception {
    Run run = run(words);
    for (long end = Rig.now() + 60_000;
        !Files.readString(file).contains(Rig.addr(hosts.get(0)));
        Rig.sleep(100)) {
      if (!run.process.isAlive() || Rig.now() > end) stuck("not edited: " + run.end(0));
    }
    start(hosts);
    return run;
  }

  Run addShard(List<Integer> hosts) throws Exception {
    return growing("add-shard " + list(hosts), hosts);
  }

  void replace(int old) throws Exception {
    destroy(List.of(old));
    List<Integer> next = fresh(1);
    must(growing("replace --old " + Rig.addr(old) + " --new " + list(next), next));
  }

  void rebuild() throws Exception {
    destroy(coordinators());
    must("rebuild-coordinator");
    start(coordinators());
    if (release.equals(NEW)) must("begin");
  }

  void ready() throws Exception {
    ready(running.keySet());
  }

  void ready(Collection<Integer> hosts) throws Exception {
    long end = Rig.now() + 60_000;
    for (int i : hosts) {
      for (; Rig.http(i, "/ready") == null; Rig.sleep(100)) {
        if (Rig.now() > end || !running.get(i).isAlive()) stuck("server " + i + " is not ready");
      }
    }
  }

  void show() throws Exception {
    run("status").end(30);
    for (int i : running.keySet()) {
      System.out.println("-- " + i + (running.get(i).isAlive() ? "" : " has exited"));
      System.out.println(Rig.sh("tail -n 3 " + dir + "/" + i + ".log | cut -c1-330"));
    }
  }

  void stuck(String why) throws Exception {
    Rig.say("STUCK " + why);
    show();
    System.exit(2);
  }

  final class Member {
    final Process process;
    final PrintStream in;
    final Map<String, CompletableFuture<String>> calls = new ConcurrentHashMap<>();

    Member(String jars) throws IOException {
      process =
          new ProcessBuilder(
                  java(
                      jars + ":" + NEW.split(":")[0],
                      Counter.class.getName() + " " + list(coordinators())))
              .redirectError(ProcessBuilder.Redirect.appendTo(dir.resolve("members.log").toFile()))
              .start();
      in = new PrintStream(process.getOutputStream(), true);
      Thread reader = new Thread(this::read);
      reader.setDaemon(true);
      reader.start();
      members.add(this);
    }

    private void read() {
      try {
        for (String line; (line = process.inputReader().readLine()) != null; ) {
          String[] w = line.split(" ", 2);
          Optional.ofNullable(calls.remove(w[0])).ifPresent(call -> call.complete(w[1]));
        }
      } catch (IOException killed) {
        // Its calls time out.
      }
    }

    void ballast(String verb) throws Exception {
      String answer = "!";
      for (int i = 0; i < 5 && answer.startsWith("!"); i++) {
        CompletableFuture<String> call = new CompletableFuture<>();
        calls.put(verb, call);
        in.println(verb + " " + verb);
        answer = call.join();
      }
      if (!answer.equals("20000")) stuck("ballast: " + answer);
    }

    /** Makes a call, checks it against all that had returned, and says whether it was answered. */
    boolean call(String verb, int key) {
      String id = UUID.randomUUID().toString();
      CompletableFuture<String> call = new CompletableFuture<>();
      calls.put(id, call);
      int adds = verb.equals("add") ? 1 : 0;
      tried.addAndGet(key, adds);
      long least = floor.get(key) + adds;
      in.println(id + " " + verb + " k" + key);
      String answer = call.completeOnTimeout("!silent", 6, TimeUnit.SECONDS).join();
      if (answer.startsWith("!")) {
        failure = verb + " k" + key + " " + answer;
        return false;
      }
      long value = Long.parseLong(answer);
      if ((value < least || value > tried.get(key)) && wrong.incrementAndGet() < 6) {
        Rig.say(
            "WRONG %s k%d gave %d, not %d to %d"
                .formatted(verb, key, value, least, tried.get(key)));
      }
      floor.accumulateAndGet(key, value, Math::max);
      answered.incrementAndGet();
      return true;
    }
  }

  Member member(String jars) throws IOException {
    return new Member(jars);
  }

  void stopMembers() throws Exception {
    List<Member> all = List.copyOf(members);
    members.clear();
    for (Member m : all) m.process.destroyForcibly().waitFor();
  }

  /** Whether every member reads and writes every key in that time. */
  boolean serves(int seconds) {
    long end = Rig.now() + seconds * 1000L;
    for (Member m : members) {
      for (int key = 0; key < KEYS; key++) {
        for (; !(m.call("get", key) && m.call("add", key)); Rig.sleep(50)) {
          if (Rig.now() > end) return false;
        }
      }
    }
    return true;
  }

  void mustServe() throws Exception {
    if (!serves(60)) stuck("does not serve: " + failure);
  }
}
