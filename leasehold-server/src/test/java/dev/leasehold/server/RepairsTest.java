package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.Index;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.LeaseholdException;
import dev.leasehold.Procedure;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.api.IndexAudit;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.inspect.ServerSurvey;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.store.Backups;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Repairs real servers, and interrupts the commands. The writes that follow must be in their keys'
 * histories, reach their consumers in a rising order, and have their timers run: P11 to P13. An
 * index must agree with its table: P14.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class RepairsTest extends ServersOnFolders {
  private static final Duration KEPT = Duration.ofDays(30);
  private static final List<String> KEYS = IntStream.range(0, 12).mapToObj(i -> "p" + i).toList();
  private static final Topic<Long> ROUNDS = new Topic<>("rounds", Codecs.int64());
  private static final Command<Long, Long, Void> END =
      new Command<>(
          "end",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, round) -> {
            cell.set(round);
            return null;
          });
  private static final Command<Long, Long, Void> BEGIN =
      new Command<>(
          "begin",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, round) -> {
            cell.set(-round);
            cell.emit(ROUNDS, round);
            cell.schedule("end", cell.now(), END, round);
            return null;
          });

  /** Receivers that keep each key's highest order, and drop whatever is not above it. */
  private final Map<String, Feed.Item<Long>> changes = new ConcurrentHashMap<>();

  private final Map<String, Feed.Item<Long>> events = new ConcurrentHashMap<>();
  private final List<Path> backups = new ArrayList<>();
  private long round;

  @Test
  void theOnlyShardGetsItsSettingsBackWithNoCommandAndWithAReplicaAbsent() throws Exception {
    begin(3, 0);
    stop(shard.subList(2, 3));
    wipe(shard.subList(0, 2));
    interruptTrustDisk(shard.get(0), "Waiting for");
    play();
  }

  @Test
  void aMemberThatWasUpBeforeARestoreRunsItsTimers() throws Exception {
    startCluster(1, 0);
    try (Leasehold member = member(BEGIN)) {
      gold(member).apply("ada", BEGIN, 7L);
    }
    backUp();
    startNewCluster(1);
    try (Leasehold member = member(BEGIN, END)) {
      assertThat(run("restore", backups.get(0).toString())).as("%s", output).isZero();
      Table<Long> gold = gold(member);
      until(() -> gold.get("ada") == 7);
    }
  }

  @Test
  void everyRunSaysSoIfNoSettingHasComeBack() throws Exception {
    startCluster(1, 0);
    wipe(shard);
    interruptTrustDisk(shard.get(0), "Waiting for");
    assertThat(get()).isNull();

    assertThat(run("trust-disk", "--server=" + shard.get(0), "--accept-loss")).isZero();
    assertThat(output.toString()).contains("run keep-history");
  }

  @Test
  void aSettingOutlivesTheOnlyShardAsSoonAsItIsAcknowledged() throws Exception {
    startCluster(1, 0);
    try (Leasehold member = member()) {
      member.events(ROUNDS).keepFor(KEPT);
      gold(member).changes().keepFor(KEPT);
      gold(member).history().keepFor(KEPT);
      scores(member).index("round").create();
      stop(shard);
      stop(List.of(coordinator));
      start(List.of(coordinator));
    }
    Folders.delete(data(shard.get(0)));
    start(shard);
    until(() -> run("trust-disk", "--server=" + shard.get(0), "--accept-loss") == 0);

    play();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void withNoCopyOfTheSettingsNothingIsWrittenUntilTheOperatorAcceptsThat(int moreShards)
      throws Exception {
    begin(1, moreShards);
    stop(cluster.coordinators());
    wipe(liveShards().stream().flatMap(List::stream).toList());
    rebuildCoordinator();
    start(cluster.coordinators());
    for (List<Address> each : liveShards()) {
      interruptTrustDisk(each.get(0), "Waiting for", "--as-listed");
    }
    until(() -> run("status") != 0 && output.toString().contains("--accept-lost-settings"));
    // No restart or further repair may make the cluster forget its doubt.
    stop(shard);
    start(shard);
    rebuild();

    String server = "--server=" + shard.get(0);
    try (Leasehold member = builder().timeout(Duration.ofSeconds(2)).start()) {
      assertThatThrownBy(() -> gold(member).put("ada", 1L)).isInstanceOf(LeaseholdException.class);
      assertThat(run("trust-disk", server, "--accept-loss", "--accept-lost-settings")).isOne();
    }
    assertThat(run("trust-disk", server, "--accept-loss")).as("%s", output).isOne();
    assertThat(run("trust-disk", server, "--accept-loss", "--accept-lost-settings"))
        .as("%s", output)
        .isZero();
    assertThat(output.toString().strip()).endsWith("Done.");

    keepAll();
    play();
    assertThat(run("status")).as("%s", output).isZero();
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("repairs.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void repairsInAnyOrder(long seed) throws Exception {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    begin(1, 1);
    List<Repair> repairs = new ArrayList<>(List.of(Repair.values()));
    repairs.add(pick(random, repairs));
    Collections.shuffle(repairs, random);
    for (Repair repair : repairs) {
      output.append("Next: ").append(repair.name()).append('\n');
      backUp();
      switch (repair) {
        case EMPTIED_SHARD -> trustOtherFolder(random, false);
        case OLDER_FOLDER -> trustOtherFolder(random, true);
        case REBUILD -> rebuild();
        case RESTORE -> restore(random);
        case REMOVE_SHARD -> removeShard(random);
      }
      play();
    }
  }

  private enum Repair {
    EMPTIED_SHARD,
    OLDER_FOLDER,
    REBUILD,
    RESTORE,
    REMOVE_SHARD
  }

  private void begin(int replicas, int moreShards) throws Exception {
    startCluster(replicas, moreShards);
    keepAll();
    play();
  }

  private void keepAll() {
    try (Leasehold member = member()) {
      gold(member).history().keepFor(KEPT);
      gold(member).changes().keepFor(KEPT);
      member.events(ROUNDS).keepFor(KEPT);
      scores(member).index("round").create();
    }
  }

  /** Nothing asks for a setting before the writes, since that would pass it on to every shard. */
  private void play() {
    Long now = ++round;
    try (Leasehold member = member(BEGIN, END)) {
      Table<Long> gold = gold(member);
      gold.changes().consume("receiver", items -> items.forEach(item -> receive(changes, item)));
      member
          .events(ROUNDS)
          .consume("receiver", items -> items.forEach(item -> receive(events, item)));
      KEYS.forEach(key -> gold.apply(key, BEGIN, now));
      for (String key : KEYS) {
        until(() -> now.equals(gold.get(key)));
        assertThat(gold.history().list(key, null, 2).entries())
            .as("%s after %s", key, output)
            .map(write -> write.after().value())
            .containsExactly(now, -now);
        until(() -> has(changes, key, now) && has(events, key, now));
      }
      assertThat(member.events(ROUNDS).keptFor()).contains(KEPT);
      checkIndex(scores(member), now);
    }
  }

  record Score(long round) {}

  private static Table<Score> scores(Leasehold member) {
    return member.table("score", Codecs.json(Score.class));
  }

  /** The index agrees with whichever earlier writes the repairs have left, and with new ones. */
  private void checkIndex(Table<Score> scores, long now) {
    KEYS.forEach(key -> scores.put(now % 3 + key, new Score(now)));
    Index<Score> byRound = scores.index("round");
    until(byRound::isReady);
    assertThat(byRound.where(now).keys(null, 100).items()).hasSameSizeAs(KEYS);
    assertThat(new IndexAudit(byRound).run()).isEmpty();
  }

  private static void receive(Map<String, Feed.Item<Long>> receiver, Feed.Item<Long> item) {
    receiver.merge(
        item.key(), item, (had, next) -> next.order().compareTo(had.order()) > 0 ? next : had);
  }

  private static boolean has(Map<String, Feed.Item<Long>> receiver, String key, Long value) {
    return receiver.containsKey(key) && value.equals(receiver.get(key).value());
  }

  private void trustOtherFolder(Random random, boolean older) throws Exception {
    List<Address> one = pick(random, liveShards());
    Address server = one.get(0);
    Folders.delete(aside(server));
    if (older) {
      stop(one);
      Folders.copy(data(server), aside(server));
      start(one);
      play();
    }
    // A loss that no other server can see needs no repair, and gets none.
    restartAndAwaitMark(server);
    restartOnOtherFolders(one);
    interruptTrustDisk(server, pick(random, List.of("Stop every member", "Waiting for")));
    if (random.nextBoolean()) {
      List<Address> crashed = List.of(pick(random, List.of(server, coordinator)));
      stop(crashed);
      start(crashed);
    }
    until(() -> run("trust-disk", "--server=" + server, "--accept-loss") == 0);
  }

  private void restartAndAwaitMark(Address server) throws Exception {
    stop(List.of(server));
    start(List.of(server));
    servers.get(server).ready().join();
    GroupId group = cluster.groupsOf(server).get(0).id();
    try (ReplicaClient client = cluster.client();
        ServerSurvey survey = new ServerSurvey(cluster)) {
      long term = client.awaitCaughtUp(server, Duration.ofMinutes(1)).term();
      while (survey.ask().values().stream()
          .filter(ServerFacts::isCoordinator)
          .flatMap(facts -> facts.marks().stream())
          .noneMatch(mark -> mark.group().equals(group) && mark.position().term() == term)) {
        Thread.sleep(20);
      }
    }
  }

  /** The command dies as it prints these words. */
  private void interruptTrustDisk(Address server, String words, String... options) {
    PrintWriter dying =
        new PrintWriter(output, true) {
          @Override
          public void println(String line) {
            super.println(line);
            if (line.contains(words)) {
              throw new IllegalArgumentException("interrupted");
            }
          }
        };
    int status =
        Main.commandLine()
            .setOut(dying)
            .setErr(new PrintWriter(output, true))
            .execute(
                Stream.concat(
                        Stream.of(
                            "trust-disk",
                            "--config=" + root.resolve("cluster"),
                            "--server=" + server,
                            "--accept-loss"),
                        Stream.of(options))
                    .toArray(String[]::new));
    assertThat(status).as("%s", output).isNotZero();
  }

  private void rebuild() throws Exception {
    stop(cluster.coordinators());
    rebuildCoordinator();
    start(cluster.coordinators());
  }

  private void removeShard(Random random) throws IOException {
    if (liveShards().size() > 1) {
      List<Address> removed = pick(random, liveShards());
      assertThat(run("remove-shard", "" + cluster.shards().indexOf(removed)))
          .as("%s", output)
          .isZero();
      cluster = ClusterFile.read(root.resolve("cluster"));
      stop(removed);
    }
  }

  private void restore(Random random) throws Exception {
    Path backup = pick(random, backups);
    startNewCluster(2);
    int[] callsLeft = {random.nextInt(1, 5)};
    try (ShardCalls calls = new ShardCalls(cluster)) {
      Backups.Shards dying =
          requests -> {
            if (callsLeft[0]-- == 0) {
              throw new IOException("interrupted");
            }
            return calls.call(requests);
          };
      Backups first =
          new Backups(
              cluster.clusterId(), cluster.layout().shardMap(), dying, Clock.SYSTEM, random);
      assertThatThrownBy(() -> first.restore(backup)).hasMessageContaining("interrupted");
    }
    assertThat(run("restore", backup.toString())).as("%s", output).isZero();
  }

  private void backUp() {
    Path file = root.resolve("backup-" + backups.size());
    assertThat(run("backup", file.toString())).as("%s", output).isZero();
    backups.add(file);
  }

  private void startNewCluster(int shards) throws Exception {
    stopAll();
    root = Files.createDirectory(root.resolve("next"));
    startCluster(1, shards - 1);
  }

  private List<List<Address>> liveShards() {
    return cluster.shards().stream().filter(each -> !each.isEmpty()).toList();
  }

  private void until(BooleanSupplier condition) {
    long endNanos = System.nanoTime() + Duration.ofSeconds(90).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(endNanos - System.nanoTime()).as("time left, after %s", output).isPositive();
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  private static <T> T pick(Random random, List<T> among) {
    return among.get(random.nextInt(among.size()));
  }

  private Leasehold member(Procedure<?, ?>... procedures) {
    return builder().register(procedures).start();
  }

  private LeaseholdBuilder builder() {
    return Leasehold.builder()
        .coordinators(coordinator.toString())
        .timeout(Duration.ofMinutes(1))
        .startTimeout(Duration.ofMinutes(1));
  }

  private static Table<Long> gold(Leasehold member) {
    return member.table("gold", Codecs.int64());
  }
}
