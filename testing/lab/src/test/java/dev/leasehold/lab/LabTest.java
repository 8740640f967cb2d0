package dev.leasehold.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.localpostgres.Launcher;
import dev.leasehold.localpostgres.LocalPostgres;
import dev.leasehold.processes.Commands;
import dev.leasehold.processes.Ports;
import dev.leasehold.processes.Releases;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole clusters of real processes, through the lab's command line. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class LabTest {
  private static final String SMALL =
      " --members 3 --keys 1000 --rate 300 --warm-up 0 --member-jvm=-XX:-AlwaysPreTouch";
  private static final String ONE_SHARD =
      " --shards 1 --directories 1 --server-jvm=-XX:-AlwaysPreTouch";

  @TempDir Path folder;

  private final StringWriter errors = new StringWriter();

  private String[] arguments(String line) {
    return Stream.of(line.split(" ", -1))
        .map(w -> w.replace("~", folder.toString()))
        .toArray(String[]::new);
  }

  private int execute(String line) {
    return Main.commandLine().setErr(new PrintWriter(errors, true)).execute(arguments(line));
  }

  private JsonNode passes(String line) throws IOException {
    assertThat(execute(line + " --json ~/figures.json")).as(errors.toString()).isZero();
    JsonNode figures = new ObjectMapper().readTree(folder.resolve("figures.json").toFile());
    assertThat(figures.get("violations").asLong()).isZero();
    assertThat(figures.get("operations_checked").asLong()).isGreaterThan(1000);
    return figures;
  }

  private JsonNode survives(String options) throws IOException {
    JsonNode figures =
        passes("lab run trades --seconds 4 --folder ~/runs " + options + SMALL + ONE_SHARD);
    assertThat(figures.get("tenures_checked").asLong()).isPositive();
    assertThat(figures.get("store_events_checked").asLong()).isPositive();
    assertThat(folder.resolve("runs")).isEmptyDirectory();
    return figures;
  }

  @Test
  void tradesSurviveOwnersThatAreKilledPausedAndCutOff() throws IOException {
    JsonNode figures = survives("--faults kill-owner,pause-owner,partition-owner");

    assertThat(figures.get("orphaned_keys").asLong()).isPositive();
    assertThat(figures.fieldNames())
        .toIterable()
        .contains(
            """
            achieved_rate errors violations operations_checked cores local_read_share read_p50_ms
            read_p99_ms write_p50_ms write_p99_ms longest_read_ms longest_write_ms moves_per_s
            loans_per_s hottest_key_moves_per_s renewals_per_s false_expiries recovery_ms
            claims_per_orphaned_key database_cores"""
                .split("\\s", -1));
  }

  @Test
  void tradesOfJsonValuesSurviveAKilledOwner() throws IOException {
    survives("--values json --faults kill-owner");
  }

  @Test
  void tradesSurviveLostLeadersLostDisksAndACrashOfEverything() throws IOException {
    survives("--faults kill-leader,wipe-replica,kill-all");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"0.7.2", "0.8.0", "0.9.0", "0.9.1", "0.10.0", "0.11.0", "0.11.1", "0.12.0"})
  void tradesSurviveAnUpgrade(String release) throws IOException {
    Path jar = Path.of(Releases.classPath(release).split(File.pathSeparator, -1)[0]);
    Files.createSymbolicLink(folder.resolve("released"), jar.getParent());

    survives("--upgrade-from ~/released");
  }

  @Test
  void aRunInWhichNearlyEveryCallFailsIsCheckedAndThenFails() throws IOException {
    String run = "lab run saves --seconds 2 --folder ~/runs --json ~/figures.json";
    String tooFast = SMALL.replaceFirst("--rate \\d+", "--rate 3000000");
    assertThat(execute(run + tooFast + ONE_SHARD)).isOne();

    JsonNode figures = new ObjectMapper().readTree(folder.resolve("figures.json").toFile());
    assertThat(figures.get("missed_bars").toString()).contains("were answered");
    assertThat(figures.get("operations_checked").asLong()).isPositive();
    assertThat(figures.get("violations").asLong()).isZero();
  }

  /** A write goes to the leader and on to a follower, so no machine can be quicker than this. */
  @ParameterizedTest
  @ValueSource(strings = {"leasehold", "floor"})
  void aWriteTakesAtLeastTwoOfTheAddedRoundTrips(String backend) throws IOException {
    String run = "lab run saves --round-trip-ms 40 --seconds 3 --folder ~/runs --backend ";

    assertThat(passes(run + backend + SMALL + ONE_SHARD).get("write_p50_ms").asDouble())
        .isGreaterThanOrEqualTo(80);
  }

  @Test
  void storedKeysQuietCallsAndIdsAreAllChecked() throws IOException {
    JsonNode figures =
        passes(
            "lab run logins --stored 5000 --quiet-rate 100 --ids 100 --history --seconds 3"
                + " --folder ~/runs"
                + SMALL
                + ONE_SHARD);

    assertThat(figures.get("live_keys").asInt()).isEqualTo(1000);
    assertThat(figures.get("operations_checked").asLong()).isGreaterThan(5000);
    assertThat(figures.get("quiet_calls").asInt()).isBetween(200, 400);
  }

  @Test
  void theFloorGivesRightAnswers() throws IOException {
    passes("lab run logins --backend floor --seconds 2 --folder ~/runs" + SMALL);
  }

  @Test
  void aColdRunOfBlockingCallsBeginsWithNoKeyOwned() throws IOException {
    JsonNode figures =
        passes(
            "lab run catalogue --cold --calls platform --values distant --seconds 2 --folder ~/runs"
                + SMALL
                + ONE_SHARD);

    assertThat(figures.get("first_reads").asLong()).isPositive();
    assertThat(figures.at("/counters/catalogueReads").asLong()).isPositive();
  }

  @Test
  void aSweepOfGivenRatesRunsEachForTheFullTimeAndNoOther() throws IOException {
    JsonNode sweep =
        passes(
            "lab sweep tidewater --seconds 2 --rates 400,200 --folder ~/runs" + SMALL + ONE_SHARD);

    assertThat(sweep.get("steps"))
        .extracting(step -> step.get("offered_rate") + " for " + step.get("seconds"))
        .containsExactly("200 for 2", "400 for 2");
    long highestHeld = 0;
    for (JsonNode step : sweep.get("steps")) {
      if (step.get("read_p99_ms").asDouble() <= 25 && step.get("write_p99_ms").asDouble() <= 25) {
        highestHeld = step.get("offered_rate").asLong();
      }
    }
    assertThat(sweep.get("sustained_loose").asLong()).isEqualTo(highestHeld);
  }

  @Test
  void twoHostsAreCheckedTogetherAndAKilledLabLeavesNoProcess() throws Exception {
    try (Processes processes = new Processes(folder.resolve("test"), List.of())) {
      Process up = startCluster(processes, "");
      List<ProcessHandle> started = up.descendants().toList();
      String config = " --config ~/cluster/data/cluster.properties";
      String host =
          "lab host trades --seconds 3 --hosts 2 --clock 127.0.0.1:"
              + Ports.reserve()
              + SMALL
              + config
              + " --host-index ";
      String address = "127.0.0.1:" + Ports.reserve();

      CompletableFuture<Integer> second = inThread(host + "1 --out ~/there");
      assertThat(execute(host + "0 --out ~/here")).as(errors.toString()).isZero();
      assertThat(second.get()).as(errors.toString()).isZero();
      assertThat(execute("lab merge ~/here" + config)).isOne();
      assertThat(errors.toString()).contains("the check needs every host's folder");
      CompletableFuture<Integer> received =
          inThread("lab receive ~/here --senders 1 --listen " + address);
      assertThat(execute("lab send ~/there --to " + address)).as(errors.toString()).isZero();
      assertThat(received.get()).isZero();
      assertThat(execute("lab watch --kind store --seconds 1 --out ~/here " + up.pid())).isZero();
      passes("lab merge ~/here" + config);

      up.toHandle().destroyForcibly();
      assertThat(started).hasSizeGreaterThan(6);
      for (ProcessHandle process : started) {
        assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(1));
      }
    }
  }

  @Test
  void aClusterThatIsToldToStopHasNoServerLeftWhenItEnds() throws Exception {
    try (Processes processes = new Processes(folder.resolve("test"), List.of())) {
      Process up = startCluster(processes, "");
      List<ProcessHandle> started = up.descendants().toList();
      up.toHandle().destroy();
      up.waitFor();
      assertThat(started).hasSizeGreaterThan(6).noneMatch(ProcessHandle::isAlive);
    }
  }

  @Test
  void aTrialOnPostgresHoldsAtMost32ConnectionsAndIsComparedWithItAlone() throws Exception {
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    Path data = folder.resolve("database");
    try (LocalPostgres postgres =
            LocalPostgres.start(data, 1, List.of(), Launcher.loggingTo(data));
        Processes processes = new Processes(folder.resolve("test"), List.of())) {
      String database = " --postgres " + postgres.url();
      startCluster(processes, database);

      passesOnOneHost("gateways", " --config ~/cluster/data/cluster.properties");
      try (Connection operator = DriverManager.getConnection(postgres.url());
          Statement statement = operator.createStatement();
          ResultSet others =
              statement.executeQuery(
                  "select count(*) - 1 from pg_stat_activity where backend_type = 'client backend'")) {
        others.next();
        assertThat(others.getInt(1)).isBetween(2, 32);
      }
      assertThat(passesOnOneHost("alone", database).get("backend").asText()).isEqualTo("postgres");
    }
  }

  private JsonNode passesOnOneHost(String out, String reach) throws IOException {
    assertThat(execute("lab host trades --seconds 3 --out ~/" + out + SMALL + reach))
        .as(errors.toString())
        .isZero();
    return passes("lab merge ~/" + out + reach);
  }

  private CompletableFuture<Integer> inThread(String line) {
    return CompletableFuture.supplyAsync(() -> execute(line), task -> new Thread(task).start());
  }

  private Process startCluster(Processes processes, String options) throws IOException {
    List<String> arguments = List.of(arguments("cluster up --port 0 --folder ~/cluster" + options));
    ProcessBuilder command = new ProcessBuilder(Commands.java(List.of(), Main.class, arguments));
    Process up = processes.start("cluster", "up", command).process();
    assertThat(up.inputReader().readLine()).startsWith("The cluster is up");
    return up;
  }

  @Test
  void optionsThatCannotWorkAreRefusedBeforeAnythingStarts() {
    assertThat(execute("lab run tidewater --folder ~ --members 8 --keys 10")).isOne();
    assertThat(execute("lab run tidewater --folder ~ --members 1 --faults kill-owner")).isOne();
    assertThat(execute("lab run tidewater --folder ~ --backend valkey --faults mixed")).isOne();
    assertThat(execute("lab sweep tidewater --folder ~ --rates 100,0")).isOne();
    assertThat(execute("lab run tidewater --folder ~ --faults kill-owners")).isEqualTo(2);

    assertThat(execute("lab run tidewater --folder ~ --keys 100 --stored 99")).isOne();
    assertThat(execute("lab run tidewater --folder ~ --ids 101")).isOne();
    assertThat(execute("lab run tidewater --folder ~ --upgrade-from ~ --history")).isOne();
    assertThat(execute("lab run tidewater --folder ~ --backend valkey --round-trip-ms 1")).isOne();

    assertThat(errors.toString())
        .contains(
            "--stored must be",
            "--ids must be",
            "takes no --history",
            "leasehold or floor",
            "--keys must be",
            "more --members",
            "only with --backend leasehold",
            "Each of --rates",
            "kill-owner,");
    assertThat(folder).isEmptyDirectory();
  }
}
