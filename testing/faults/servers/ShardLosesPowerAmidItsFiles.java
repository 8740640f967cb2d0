import static java.nio.file.StandardWatchEventKinds.*;

import dev.leasehold.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;

/**
 * A shard of one replica, so that no other can cover for it, loses power or is killed just as it
 * gives a period files of its own, deletes a table, writes one, and at three steps of a snapshot.
 * Then the target and the source of a move each lose power during the copy. All the while, writes
 * with ids go on, and a reader checks that each key's history has every write that was
 * acknowledged, once.
 *
 * <p>Each disk is ext4 on a loop device. The power loss shuts it down without writing its journal,
 * so all that was not synced is gone. With "control" nothing fails.
 *
 * <p>Promise: an acknowledged write is never lost, and a retry applies once.
 */
public class ShardLosesPowerAmidItsFiles {
  static final int KEYS = 32, SOURCE = 1, TARGET = 2, BALLAST = 3000;
  static final long KEEP_MILLIS = 16_000;
  static final String SHUT_DOWN =
      "python3 -c \"import fcntl,os,struct;"
          + " fcntl.ioctl(os.open('%s', os.O_RDONLY), 0x8004587d, struct.pack('I', 2))\"";

  static final Queue<String> wrong = new ConcurrentLinkedQueue<>();
  static final AtomicLong checked = new AtomicLong();
  static final List<List<Done>> done = new ArrayList<>();
  static volatile boolean running = true;
  static boolean control;
  static Rig rig;

  record Done(RequestId id, byte[] value, long sentMillis) {}

  public static void main(String[] args) throws Exception {
    control = args.length > 0;
    rig = new Rig(1, 2, 390);
    Files.deleteIfExists(rig.dir.resolve("c.properties"));
    rig.cli("init", "--coordinators", rig.coords, "--shard", Rig.addr(SOURCE));
    rig.heap = "-Xmx600m";
    rig.dataOf = i -> disk(i).resolve("data");
    for (int i : List.of(SOURCE, TARGET)) {
      must("mkdir %1$s && truncate -s 8G %1$s.img && mkfs.ext4 -q %1$s.img".formatted(disk(i)));
      mount(i);
    }
    rig.start(0);
    rig.start(SOURCE);
    need(rig.ready(0, 90) && rig.ready(SOURCE, 90), "servers");

    Leasehold member = rig.member();
    Table<byte[]> saves = member.table("save", Codecs.bytes());
    saves.history().keepFor(Duration.ofMillis(KEEP_MILLIS));
    ExecutorService threads = Executors.newCachedThreadPool();
    for (int key = 0; key < KEYS; key++) {
      done.add(new CopyOnWriteArrayList<>());
    }
    for (int key = 0; key < KEYS; key++) {
      int own = key;
      threads.execute(() -> write(saves, own));
    }
    threads.execute(
        () -> {
          for (int key = 0; running; key++, Rig.sleep(30)) checkHistory(saves, key % KEYS);
        });

    Path shard = rig.dataOf.apply(SOURCE).resolve("shard-0");
    Path database = shard.resolve("work/database");
    Predicate<String> isOptions = name -> name.startsWith("OPTIONS") && name.endsWith("tmp");
    failAt("a new family", true, database, isOptions);
    failAt(
        "the deletion of a table",
        true,
        database,
        name -> name.startsWith("-") && name.endsWith(".sst"));
    failAt("a new table", true, database, name -> name.matches("\\d+.sst"));
    failAt("a checkpoint", true, shard.resolve("work"), name -> name.startsWith("checkpoint"));
    failAt(
        "a checkpoint's move",
        true,
        shard.resolve("work"),
        name -> name.matches("-checkpoint-\\d+"));
    failAt("a new snapshot", true, shard.resolve("snapshots"), name -> name.startsWith("snapshot"));
    failAt(
        "the deletion of a table",
        false,
        database,
        name -> name.startsWith("-") && name.endsWith(".sst"));

    Table<byte[]> ballast = member.table("ballast", Codecs.bytes());
    byte[] load = Rig.noise(100_000);
    for (int i = 0; i < BALLAST; i++) {
      String key = "b" + i;
      untilDone(() -> ballast.put(key, load));
    }
    Future<String> added = threads.submit(() -> rig.cli("add-shard", Rig.addr(TARGET)));
    await(() -> Rig.sh("cat " + rig.dir + "/c.properties").contains(Rig.addr(TARGET)), "the file");
    rig.start(TARGET);
    await(() -> rig.tail(SOURCE, 99).contains("has moved"), "the first move");
    for (int server : List.of(TARGET, SOURCE)) {
      long before = written(TARGET);
      await(() -> added.isDone() || written(TARGET) > before + 20_000_000, "a part of the copy");
      fail(server, true, added.isDone() ? "the end of the move" : "a move");
    }
    Rig.say(added.get().lines().reduce("", (all, last) -> last));
    need(added.get().contains("Give the other servers"), "add-shard");

    running = false;
    threads.shutdown();
    need(threads.awaitTermination(60, TimeUnit.SECONDS), "the last writes");
    member.close();
    Leasehold fresh = rig.member();
    Table<byte[]> again = fresh.table("save", Codecs.bytes());
    for (int key = 0; key < KEYS; key++) {
      List<Done> all = done.get(key);
      for (int i = 0; i < all.size() - 1; i += 10) {
        again.put("k" + key, all.get(i).value, all.get(i).id);
      }
      if (!Arrays.equals(again.get("k" + key), all.get(all.size() - 1).value)) {
        wrong.add("k" + key + " lacks its last write, or a retry ran again");
      }
    }
    for (int i = 0; i < BALLAST; i++) {
      if (!Arrays.equals(fresh.table("ballast", Codecs.bytes()).get("b" + i), load)) {
        wrong.add("b" + i + " is lost");
      }
    }
    need(checked.get() > 100, "reads of history");
    Rig.say(
        "%d writes, %d reads of history, wrong: %s"
            .formatted(
                done.stream().mapToInt(List::size).sum(),
                checked.get(),
                wrong.stream().limit(5).toList()));
    System.exit(wrong.isEmpty() ? 0 : 1);
  }

  static void write(Table<byte[]> saves, int key) {
    for (int number = 0; running; number++, Rig.sleep(80)) {
      byte[] value = ByteBuffer.wrap(Rig.noise(10_000)).putInt(number).array();
      RequestId id = RequestId.of("w" + number, Instant.now());
      long sentMillis = System.currentTimeMillis();
      untilDone(() -> saves.put("k" + key, value, id));
      done.get(key).add(new Done(id, value, sentMillis));
    }
  }

  /** The newest writes must be there without a gap, back to one that is due to go. */
  static void checkHistory(Table<byte[]> saves, int key) {
    List<Done> all = done.get(key);
    int acknowledged = all.size() - 1;
    List<History.Entry<byte[]>> entries = new ArrayList<>();
    try {
      History.Id before = null;
      do {
        History.Listing<byte[]> page = saves.history().list("k" + key, before, 100);
        entries.addAll(page.entries());
        before = page.next();
      } while (before != null);
    } catch (LeaseholdException e) {
      return;
    }
    int next = entries.isEmpty() ? acknowledged : numberOf(entries.get(0));
    boolean isRight = next >= acknowledged;
    for (History.Entry<byte[]> entry : entries) isRight &= numberOf(entry) == next--;
    long dueMillis = System.currentTimeMillis() - KEEP_MILLIS;
    if (!isRight || (next >= 0 && next <= acknowledged && all.get(next).sentMillis > dueMillis)) {
      wrong.add(
          "after write %d, k%d has %s"
              .formatted(acknowledged, key, entries.stream().map(e -> numberOf(e)).toList()));
    }
    checked.incrementAndGet();
  }

  static int numberOf(History.Entry<byte[]> entry) {
    return ByteBuffer.wrap(entry.after().value()).getInt();
  }

  static void untilDone(Runnable call) {
    while (true) {
      try {
        call.run();
        return;
      } catch (LeaseholdException e) {
        Rig.sleep(100);
      }
    }
  }

  /** Fails the source as soon as a file comes, or goes, in which case its name has a dash first. */
  static void failAt(String step, boolean losesPower, Path folder, Predicate<String> isIt)
      throws Exception {
    try (WatchService watch = folder.getFileSystem().newWatchService()) {
      folder.register(watch, ENTRY_CREATE, ENTRY_DELETE);
      for (boolean seen = false; !seen; ) {
        WatchKey key = watch.take();
        seen =
            key.pollEvents().stream()
                .anyMatch(e -> isIt.test((e.kind() == ENTRY_DELETE ? "-" : "") + e.context()));
        key.reset();
      }
    }
    fail(SOURCE, losesPower, step);
  }

  static void fail(int server, boolean losesPower, String step) throws Exception {
    if (control) return;
    // It stands still meanwhile, so that it gets no further than the step.
    must("kill -STOP " + rig.p[server].pid());
    if (losesPower) must(SHUT_DOWN.formatted(disk(server)));
    rig.kill(server);
    if (losesPower) {
      await(() -> Rig.sh("umount " + disk(server)).isEmpty(), "an unmount");
      await(() -> Rig.sh("losetup -j " + disk(server) + ".img").isEmpty(), "a free device");
      mount(server);
    }
    rig.start(server);
    boolean ready = rig.ready(server, 90);
    Rig.say("server %d %s at %s".formatted(server, losesPower ? "lost power" : "was killed", step));
    if (!ready) {
      Rig.say("it does not start again: " + rig.tail(server, 8));
      System.exit(1);
    }
  }

  static long written(int server) {
    return Long.parseLong(Rig.sh("awk '/^wchar/{print $2}' /proc/" + rig.p[server].pid() + "/io"));
  }

  static Path disk(int server) {
    return rig.dir.resolve("disk" + server);
  }

  static void mount(int server) {
    must("mount -o loop,discard %1$s.img %1$s".formatted(disk(server)));
  }

  static void must(String command) {
    String said = Rig.sh(command);
    need(said.isEmpty(), command + ": " + said);
  }

  static void await(BooleanSupplier test, String what) {
    for (long end = Rig.now() + 90_000; !test.getAsBoolean(); Rig.sleep(10)) {
      need(Rig.now() < end, what);
    }
  }

  static void need(boolean holds, String what) {
    if (!holds) {
      Rig.say("did not get " + what + "\n" + rig.tail(SOURCE, 8));
      System.exit(2);
    }
  }
}
