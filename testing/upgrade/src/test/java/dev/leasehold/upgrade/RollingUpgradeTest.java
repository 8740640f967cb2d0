package dev.leasehold.upgrade;

import static dev.leasehold.processes.ServerProcesses.THIS_BUILD;
import static dev.leasehold.upgrade.Realm.account;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.localpostgres.Launcher;
import dev.leasehold.localpostgres.LocalPostgres;
import dev.leasehold.processes.Releases;
import dev.leasehold.processes.ServerProcesses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A loaded cluster of the last release rolls to this build as docs/upgrading.md says. No call may
 * fail or answer wrongly, while the releases run side by side or once the new formats take effect.
 */
@Timeout(900)
class RollingUpgradeTest {
  private static final String REACHED = "now refuses earlier releases";

  private final String released = Releases.classPath("0.12.0");
  private final Instant began = Instant.now();
  private final Map<Integer, Process> instances = new TreeMap<>();
  @TempDir Path folder;
  private ServerProcesses cluster;
  private int started;

  @Test
  void onTheBundledStore() throws Exception {
    try (var servers = ServerProcesses.replicated(folder, released, null)) {
      roll(servers, List.of());
    }
  }

  /** One of the two members connects to the database itself. */
  @Test
  void onPostgres() throws Exception {
    try (var postgres = LocalPostgres.start(folder, 1, List.of(), Launcher.loggingTo(folder));
        var servers =
            ServerProcesses.replicated(folder.resolve("cluster"), released, postgres.url())) {
      roll(servers, List.of(postgres.url()));
    }
  }

  private void roll(ServerProcesses servers, List<String> database) throws Exception {
    cluster = servers.start();
    int first = start(released, List.of());
    int second = start(released, database);

    for (String server : cluster.addresses()) {
      cluster.use(THIS_BUILD).restart(server);
      awaitPlay();
    }
    first = replace(first, THIS_BUILD, List.of());
    first = replace(first, released, List.of()); // A canary can be taken back.
    replace(second, THIS_BUILD, database);
    assertThat(coordinatorsLogs()).doesNotContain(REACHED);
    replace(first, THIS_BUILD, List.of());

    ServerProcesses.await("the cluster's level", () -> coordinatorsLogs().contains(REACHED));
    awaitPlay();
    assertThat(cluster.operate("migrate", "heroes", "--to", "1"))
        .contains("no other version is left");
    assertThatThrownBy(() -> cluster.use(released).operate("put", "notes/ada", "late"))
        .hasMessageContaining("has been upgraded to 0.13");
    awaitPlay();
    cluster.use(THIS_BUILD).operate("status");
    check();
  }

  private int start(String jars, List<String> database) {
    List<String> arguments = new ArrayList<>(List.of(began.toString(), "" + ++started));
    arguments.addAll(database);
    instances.put(
        started,
        cluster.use(jars).runAs("town-" + started, Town.class, arguments.toArray(String[]::new)));
    awaitPlay();
    return started;
  }

  private void stop(int instance) throws IOException, InterruptedException {
    Process process = instances.remove(instance);
    process.getOutputStream().close();
    assertThat(process.waitFor()).as(log(instance)).isZero();
    assertThat(log(instance)).doesNotContain("FAILED");
  }

  private int replace(int instance, String jars, List<String> database) throws Exception {
    stop(instance);
    return start(jars, database);
  }

  /** Waits until each running instance has made more calls of every kind. */
  private void awaitPlay() {
    instances.forEach(
        (instance, process) -> {
          for (String kind : List.of("paid", "trained", "searched")) {
            long until = lines(log(instance), kind).count() + 3;
            ServerProcesses.await(
                "instance " + instance + " to have " + kind,
                () -> {
                  String log = log(instance);
                  assertThat(log.lines()).noneMatch(line -> line.contains("FAILED"));
                  assertThat(process.isAlive()).as(log).isTrue();
                  return lines(log, kind).count() >= until;
                });
          }
        });
  }

  private String log(int instance) {
    return cluster.log("town-" + instance);
  }

  private String coordinatorsLogs() {
    return cluster.addresses().stream().map(cluster::log).collect(Collectors.joining());
  }

  private static Stream<MatchResult> lines(String log, String kind) {
    return Pattern.compile("(?m)^" + kind + " (\\d+) ?(\\d*)\\.$").matcher(log).results();
  }

  private String printed() {
    return IntStream.rangeClosed(1, started).mapToObj(this::log).collect(Collectors.joining());
  }

  private Set<Long> numbers(String kind) {
    return lines(printed(), kind)
        .map(line -> Long.valueOf(line.group(1)))
        .collect(Collectors.toSet());
  }

  private void check() throws Exception {
    Set<Long> paidSoFar = numbers("paid");
    ServerProcesses.await("the consumer", () -> numbers("billed").containsAll(paidSoFar));
    for (int instance : List.copyOf(instances.keySet())) {
      stop(instance);
    }
    Map<Long, Long> paid = new HashMap<>();
    lines(printed(), "paid")
        .forEach(line -> paid.put(Long.valueOf(line.group(1)), Long.valueOf(line.group(2))));
    try (Town town = new Town(cluster.coordinator(), began, List.of())) {
      paid.forEach((number, left) -> assertThat(town.pay(number)).isEqualTo(left));
      List<Long> deals = new ArrayList<>();
      town.member.events(Town.DEALS).forEach(event -> deals.add(event.value().number()));
      assertThat(deals).containsExactlyInAnyOrderElementsOf(paid.keySet());
      assertThat(town.heroes.get("guild").experience())
          .isEqualTo(lines(printed(), "trained").count());
      for (int i = 0; i < Realm.ACCOUNTS; i++) {
        checkAccount(town, i, deals);
      }
    }
  }

  private static void checkAccount(Town town, int number, List<Long> deals) {
    String key = account(number);
    long out = deals.stream().filter(deal -> Realm.payer(deal) == number).count();
    long in = deals.stream().filter(deal -> Realm.payee(deal) == number).count();
    assertThat(town.purses.get(key).gold()).isEqualTo(Town.FORTUNE + in - out);
    assertThat(town.purses.history().list(key, null, 1000).entries()).hasSize((int) (1 + in + out));
    ServerProcesses.await(
        "the letters to " + key,
        () -> town.member.timers().of("letters", key, null, 1).items().isEmpty());
    assertThat(town.letters.get(key)).isEqualTo(in == 0 ? null : in);
  }
}
