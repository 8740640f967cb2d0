package dev.leasehold.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.processes.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecorderTest {
  private static final int KEYS = 100_000;

  @TempDir Path folder;

  /** Sends a write to every key from several threads, says so, and waits to be killed. */
  public static void main(String[] folder) throws IOException {
    var recorder = new Recorder(Path.of(folder[0]), "victim");
    IntStream.range(0, KEYS)
        .parallel()
        .forEach(key -> recorder.invoke(key, key, Recorder.NO_KEY, 5, System.nanoTime()));
    System.out.println();
    System.in.read();
  }

  @Test
  void writesThatAKilledProcessSentAreOnRecord() throws Exception {
    Process victim =
        new ProcessBuilder(Commands.java(List.of(), getClass(), List.of(folder.toString())))
            .start();
    try {
      assertThat(victim.getInputStream().read()).isNotNegative();
    } finally {
      victim.destroyForcibly().waitFor();
    }
    var recorder = new Recorder(folder, "lab");
    for (int key = 0; key < KEYS; key++) {
      recorder.finalRead(
          key, System.nanoTime(), System.nanoTime(), State.initial(key).after(key, 5));
    }
    assertThat(Checker.check(folder, KEYS, Duration.ZERO))
        .isEqualTo(new Verdict(2 * KEYS, 0, 0, 0, List.of(), 0));
  }
}
