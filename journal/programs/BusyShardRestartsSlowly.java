import dev.leasehold.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * A shard of three holds 625,000 values of 512 bytes, and takes 10,000 small changes a second. Then
 * all of its servers are killed and started. A write must succeed within 10 s of that start. The
 * argument is the seconds of steady writes, 150 by default. It also prints those writes' latency.
 * With a second argument, replica N gets cores 4N to 4N+3; run the program itself on others.
 */
public class BusyShardRestartsSlowly {
  static final int KEYS = 625_000, RATE = 10_000;
  static final List<String> SHARD = List.of("127.0.0.1:7510", "127.0.0.1:7520", "127.0.0.1:7530");
  static final String COORDINATOR = "127.0.0.1:7400";
  static final Command<byte[], Long, Long> CHANGE =
      new Command<>(
          "change",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, seed) -> {
            byte[] value = cell.get().clone();
            System.arraycopy(noise(seed, 64), 0, value, 100, 64);
            cell.set(value);
            return seed;
          });
  static Path dir;
  static boolean ownCores;

  public static void main(String[] args) throws Exception {
    int status = 2;
    ownCores = args.length > 1;
    dir = Files.createTempDirectory("restart");
    try {
      status = run(args.length > 0 ? Integer.parseInt(args[0]) : 150) > 10_000 ? 1 : 0;
    } catch (Exception e) {
      e.printStackTrace();
    }
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      child.destroyForcibly();
      child.onExit().join();
    }
    new ProcessBuilder("rm", "-r", dir.toString()).start().waitFor();
    Runtime.getRuntime().halt(status);
  }

  static long run(int seconds) throws Exception {
    start("init", "--coordinators", COORDINATOR, "--shard", String.join(",", SHARD)).waitFor();
    server(COORDINATOR);
    List<Process> shard = new ArrayList<>();
    for (String address : SHARD) shard.add(server(address));
    Table<byte[]> table =
        Leasehold.builder()
            .coordinators(COORDINATOR)
            .register(CHANGE)
            .timeout(Duration.ofSeconds(60))
            .start()
            .table("bags", Codecs.bytes());
    for (int key = 0; key < KEYS; ) {
      Map<String, byte[]> batch = new HashMap<>();
      for (int i = 0; i < 25_000; i++, key++) batch.put("player-" + key, noise(key, 512));
      table.putAll(batch);
    }
    write(table, 20);
    long[] micros = write(table, seconds);
    Arrays.sort(micros);
    int n = micros.length;

    shard.forEach(Process::destroyForcibly);
    for (Process server : shard) server.waitFor();
    long began = System.nanoTime();
    for (String address : SHARD) server(address);
    table.apply("player-0", CHANGE, 1L);
    long millis = (System.nanoTime() - began) / 1_000_000;
    Files.readAllLines(dir.resolve("log")).stream()
        .filter(line -> line.contains("shard-0 at"))
        .forEach(System.out::println);
    System.out.printf(
        "writes: p50 %d us, p99 %d us, p99.9 %d us; a write %d ms after the restart%n",
        micros[n / 2], micros[n - n / 100], micros[n - n / 1000], millis);
    return millis;
  }

  /** Returns each write's time from when it was due. */
  static long[] write(Table<byte[]> table, int seconds) throws Exception {
    long[] micros = new long[seconds * RATE];
    CountDownLatch left = new CountDownLatch(micros.length);
    AtomicInteger failed = new AtomicInteger();
    Random random = new Random(seconds);
    long began = System.nanoTime();
    for (int i = 0; i < micros.length; i++) {
      int number = i;
      long due = began + i * (1_000_000_000L / RATE);
      while (System.nanoTime() < due) LockSupport.parkNanos(due - System.nanoTime());
      table
          .async()
          .apply("player-" + random.nextInt(KEYS), CHANGE, random.nextLong())
          .whenComplete(
              (result, failure) -> {
                micros[number] = (System.nanoTime() - due) / 1000;
                if (failure != null) failed.incrementAndGet();
                left.countDown();
              });
    }
    left.await();
    System.out.println(failed + " of " + micros.length + " writes failed");
    return micros;
  }

  static byte[] noise(long seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  static Process server(String address) throws Exception {
    return start("server", "--listen", address, "--data", dir.resolve(address).toString());
  }

  static Process start(String... words) throws Exception {
    List<String> command = new ArrayList<>();
    int replica = SHARD.indexOf(words[2]);
    if (ownCores && replica >= 0) {
      command.addAll(List.of("taskset", "-c", 4 * replica + "-" + (4 * replica + 3)));
    }
    command.addAll(List.of("java", "@leasehold-server/src/archive/conf/jvm.options"));
    if (List.of(words).contains(COORDINATOR)) command.addAll(List.of("-Xms1g", "-Xmx1g"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add("dev.leasehold.server.Main");
    command.addAll(List.of(words));
    command.addAll(List.of("--config", dir.resolve("cluster.properties").toString()));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve("log").toFile()))
        .start();
  }
}
