package dev.leasehold.upgrade;

import static dev.leasehold.upgrade.Realm.ACCOUNTS;
import static dev.leasehold.upgrade.Realm.FIRST_TRADES;
import static dev.leasehold.upgrade.Realm.account;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.Timers;
import dev.leasehold.localpostgres.Launcher;
import dev.leasehold.localpostgres.LocalPostgres;
import dev.leasehold.processes.Releases;
import dev.leasehold.processes.ServerProcesses;
import dev.leasehold.upgrade.Realm.Hero;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A release's own servers and members store a {@link Realm}, and are killed under load. This build
 * must find all of it: values, receipts, history, feeds, a consumer's cursors, timers and settings.
 * {@code LabTest} and {@link ReleasedReceiptsTest} cover the releases before 0.9.0.
 */
@Timeout(600)
class ReleasedDataTest {
  private static final Pattern BEGAN = Pattern.compile("(?m)^began (\\d+)\n");
  private static final Pattern PAID = Pattern.compile("(?m)^paid (\\d+) (\\d+)\\.");

  @TempDir Path folder;
  private final Instant began = Instant.now();

  /** The shards have a snapshot and a log after it, and are amid transactions and a move. */
  @ParameterizedTest
  @ValueSource(strings = {"0.9.0", "0.10.0", "0.11.0", "0.11.1", "0.12.0"})
  void itsFoldersAndItsBackupOpenWhole(String release) throws Exception {
    String backup = folder.resolve("realm.backup").toString();
    String founded;
    try (var cluster =
        ServerProcesses.withShards(folder.resolve("first"), Releases.classPath(release), 2)) {
      founded = cluster.start().run(Realm.class, began.toString(), "found");
      cluster.operate("backup", backup);
      ServerProcesses.await("a snapshot of each shard", () -> snapshots() >= 2);
      cluster.runInBackground(Realm.class, began.toString(), "trade");
      awaitTrades(cluster, 300);
      String added = cluster.beginToAddShard();
      ServerProcesses.await(
          "the move", () -> cluster.log(cluster.coordinator()).contains("changing"));
      awaitTrades(cluster, 50);

      cluster.kill().upgrade();

      assertThat(cluster.operate("add-shard", added)).contains("Done");
      check(cluster, founded + cluster.log("Realm"));
      // What this build has made of it must open too.
      try (Leasehold member = Realm.builder(cluster.kill().start().coordinator()).start()) {
        checkValues(new Realm(member, began));
      }
    }
    try (var restored =
        ServerProcesses.withShards(folder.resolve("second"), ServerProcesses.THIS_BUILD, 3)) {
      restored.start().operate("restore", backup);
      check(restored, founded);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.9.1", "0.11.1", "0.12.0"})
  void itsPostgresDatabaseOpensWhole(String release) throws Exception {
    try (var postgres = LocalPostgres.start(folder, 1, List.of(), Launcher.loggingTo(folder));
        var cluster =
            ServerProcesses.withGateway(
                folder.resolve("cluster"), Releases.classPath(release), postgres.url())) {
      String founded = cluster.start().run(Realm.class, began.toString(), "found");
      cluster.runInBackground(Realm.class, began.toString(), "trade");
      awaitTrades(cluster, 300);

      cluster.kill().upgrade();

      check(cluster, founded + cluster.log("Realm"));
    }
  }

  private long snapshots() {
    return Stream.of("data-1", "data-2")
        .filter(data -> hasSnapshot(folder.resolve("first").resolve(data)))
        .count();
  }

  private static boolean hasSnapshot(Path data) {
    try (Stream<Path> files = Files.walk(data, 3)) {
      return files.anyMatch(file -> file.getFileName().toString().matches("snapshot_\\d+"));
    } catch (IOException | UncheckedIOException changing) {
      return false;
    }
  }

  private static void awaitTrades(ServerProcesses cluster, int more) {
    long until = PAID.matcher(cluster.log("Realm")).results().count() + more;
    ServerProcesses.await(
        "trades", () -> PAID.matcher(cluster.log("Realm")).results().count() >= until);
  }

  /** Takes all that the release's members have printed. */
  private void check(ServerProcesses cluster, String printed) throws InterruptedException {
    Map<Long, Long> paid = new HashMap<>();
    PAID.matcher(printed)
        .results()
        .forEach(line -> paid.put(Long.valueOf(line.group(1)), Long.valueOf(line.group(2))));
    assertThat(paid).hasSizeGreaterThanOrEqualTo(FIRST_TRADES);
    List<Long> all =
        LongStream.range(0, BEGAN.matcher(printed).results().count() + 10).boxed().toList();
    try (Leasehold member = Realm.builder(cluster.coordinator()).register(Realm.MATURE).start()) {
      Realm realm = new Realm(member, began);
      checkValues(realm);
      assertThat(events(realm)).doesNotHaveDuplicates().containsAll(paid.keySet());
      retry(realm, all, paid);
      assertThat(events(realm)).containsExactlyInAnyOrderElementsOf(all);
      checkAccounts(realm, all);
      checkTimers(realm);
      checkConsumer(realm, all);
    }
  }

  private static void checkValues(Realm realm) {
    assertThat(realm.gold.history().keptFor()).contains(Realm.HISTORY);
    assertThat(realm.gold.changes().keptFor()).contains(Realm.CHANGES);
    assertThat(realm.member.events(Realm.TRADES).keptFor()).contains(Realm.EVENTS);
    // Without such a view, an expired key is listed until some member happens to sweep it.
    assertThat(realm.heroes.expiringAfter(Duration.ofDays(1)).keys("", null, 10).items())
        .containsExactly("ada", "guest");
    assertThat(realm.heroes.get("ada")).isEqualTo(new Hero("Ada", List.of("sword")));
    assertThat(realm.heroes.get("guest")).isEqualTo(new Hero("Guest", List.of()));
    assertThat(Stream.of("expired", "deleted", "erased").map(realm.heroes::get))
        .containsOnlyNulls();
    for (int i = 0; i < Realm.MAPS; i++) {
      assertThat(Arrays.equals(realm.maps.get(account(i)), Realm.map(i, i % 2 == 0)))
          .as("map %d", i)
          .isTrue();
    }
  }

  private static List<Long> events(Realm realm) {
    List<Long> numbers = new ArrayList<>();
    realm.member.events(Realm.TRADES).forEach(event -> numbers.add(event.value()));
    return numbers;
  }

  /** Those that were under way have run or run now. The last few are new. */
  private static void retry(Realm realm, List<Long> all, Map<Long, Long> paid) {
    for (int from = 0; from < all.size(); from += Realm.TRADES_AT_ONCE) {
      List<Long> some = all.subList(from, Math.min(all.size(), from + Realm.TRADES_AT_ONCE));
      List<CompletableFuture<Long>> calls = some.stream().map(realm::pay).toList();
      for (int i = 0; i < some.size(); i++) {
        long left = calls.get(i).join();
        assertThat(left)
            .as("trade %d", some.get(i))
            .isEqualTo(paid.getOrDefault(some.get(i), left));
      }
    }
  }

  private static void checkAccounts(Realm realm, List<Long> all) {
    Map<String, Long> changes = new HashMap<>();
    realm.gold.changes().forEach(change -> changes.merge(change.key(), 1L, Long::sum));
    for (int i = 0; i < ACCOUNTS; i++) {
      int own = i;
      long out = all.stream().filter(trade -> Realm.payer(trade) == own).count();
      long in = all.stream().filter(trade -> Realm.payee(trade) == own).count();
      long balance = Realm.FORTUNE + in - out;
      assertThat(realm.gold.get(account(i))).isEqualTo(balance);
      assertThat(changes).containsEntry(account(i), 1 + in + out);
      List<History.Entry<Long>> writes = historyOf(realm, account(i));
      assertThat(writes).hasSize((int) (1 + in + out));
      for (History.Entry<Long> trade : writes.subList(0, writes.size() - 1)) {
        assertThat(trade.after().value()).isEqualTo(balance);
        balance += Realm.payer(Realm.PAY.argument().decode(trade.argument())) == own ? 1 : -1;
      }
      assertThat(balance).isEqualTo(Realm.FORTUNE);
    }
  }

  private static List<History.Entry<Long>> historyOf(Realm realm, String key) {
    List<History.Entry<Long>> writes = new ArrayList<>();
    History.Id next = null;
    do {
      History.Listing<Long> page = realm.gold.history().list(key, next, 1000);
      writes.addAll(page.entries());
      next = page.next();
    } while (next != null);
    return writes;
  }

  private static void checkTimers(Realm realm) {
    for (int i = 0; i < ACCOUNTS; i++) {
      String key = account(i);
      ServerProcesses.await("the timer of " + key, () -> realm.bonds.get(key) != 100);
      assertThat(realm.bonds.get(key)).isEqualTo(107);
      assertThat(realm.member.timers().of("bonds", key, null, 10).items())
          .extracting(Timers.Entry::name)
          .containsExactly("late");
    }
    // Only its receipt can refuse it now.
    realm.bonds.delete(account(0));
    assertThatThrownBy(() -> realm.bonds.apply(account(0), Realm.INVEST, 5L, realm.id("refused")))
        .isInstanceOf(RefusedException.class);
  }

  /** The release's consumer has saved its cursors after the first trades. */
  private static void checkConsumer(Realm realm, List<Long> all) throws InterruptedException {
    List<Long> later = all.subList(FIRST_TRADES, all.size());
    assertThat(realm.consume(later.size())).containsExactlyInAnyOrderElementsOf(later);
  }
}
