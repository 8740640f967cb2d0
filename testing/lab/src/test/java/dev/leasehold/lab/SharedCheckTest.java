package dev.leasehold.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.lab.history.Recorder;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.processes.Commands;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three hosts, each with a folder of its own, share a run and its check. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class SharedCheckTest {
  private static final int HOSTS = 3;

  @TempDir Path folder;

  private final StringWriter errors = new StringWriter();
  private final String among =
      " --among "
          + Stream.generate(SharedCheckTest::address).limit(HOSTS).collect(Collectors.joining(","));
  private final String load =
      " --members 3 --keys 1000 --rate 300 --warm-up 0 --seconds 3 --hosts 3 --out ~ --clock "
          + address();

  @Test
  void aRunPassesUntilAStaleReadIsPlantedOnAnotherHostThanChecksItsKey() throws Exception {
    try (Processes processes = new Processes(folder.resolve("test"), List.of())) {
      start(
          processes,
          "cluster up --port 0 --folder " + folder.resolve("cluster"),
          "The cluster is up");
      String config = " --config " + folder.resolve("cluster/data/cluster.properties");
      assertThat(onEachHost("lab host hotkey --history" + load + config))
          .as("%s", errors)
          .containsOnly(0);
      String merge = "lab merge ~ --json ~/figures.json" + config + among;
      assertThat(onEachHost(merge)).as("%s", errors).containsOnly(0);
      long checked = figures().get("operations_checked").asLong();
      assertThat(checked).isGreaterThan(1000);

      long now = System.nanoTime();
      new Recorder(folder.resolve("2/host-2/records"), "planted")
          .read(0, now, now, State.initial(0));
      new Recorder(folder.resolve("0/host-0/records"), "planted").read(1, now, now, State.ABSENT);
      assertThat(onEachHost(merge)).containsExactly(1, 1, 0);
      assertThat(figures().get("violations").asLong()).isEqualTo(2);
      assertThat(figures().get("operations_checked").asLong()).isEqualTo(checked + 2);
    }
  }

  @Test
  void theFloorRunsOnSeveralHosts() throws Exception {
    try (Processes processes = new Processes(folder.resolve("test"), List.of())) {
      String follower = address();
      String leader = address();
      start(processes, "lab floor --log %s/a --listen %s".formatted(folder, follower), "ready");
      start(
          processes,
          "lab floor --log %s/b --listen %s --followers %s".formatted(folder, leader, follower),
          "ready");
      String floor = " --floor " + leader + among;
      assertThat(onEachHost("lab host tidewater" + load + floor)).as("%s", errors).containsOnly(0);
      assertThat(onEachHost("lab merge ~ --json ~/figures.json" + floor))
          .as("%s", errors)
          .containsOnly(0);
      assertThat(figures().get("backend").asText()).isEqualTo("floor");
      assertThat(figures().get("operations_checked").asLong()).isGreaterThan(1000);
    }
  }

  private static String address() {
    return "127.0.0.1:" + Ports.reserve();
  }

  private JsonNode figures() throws IOException {
    return new ObjectMapper().readTree(folder.resolve("0/figures.json").toFile());
  }

  private List<Integer> onEachHost(String line) {
    List<CompletableFuture<Integer>> hosts =
        IntStream.range(0, HOSTS)
            .mapToObj(i -> line.replace("~", folder + "/" + i) + " --host-index " + i)
            .map(
                own ->
                    CompletableFuture.supplyAsync(
                        () -> execute(own), task -> new Thread(task).start()))
            .toList();
    return hosts.stream().map(CompletableFuture::join).toList();
  }

  private int execute(String line) {
    return Main.commandLine().setErr(new PrintWriter(errors, true)).execute(line.split(" ", -1));
  }

  private static void start(Processes processes, String line, String greeting) throws IOException {
    List<String> command =
        Commands.java(List.of("-Xmx256m"), Main.class, List.of(line.split(" ", -1)));
    Process process = processes.start("server", "server", new ProcessBuilder(command)).process();
    assertThat(process.inputReader().readLine()).startsWith(greeting);
  }
}
