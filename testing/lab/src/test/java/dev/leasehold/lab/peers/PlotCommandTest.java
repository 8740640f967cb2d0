package dev.leasehold.lab.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.awt.image.BufferedImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlotCommandTest {
  private static final String POINT = "'offered_rate': 1000, 'read_p99_ms': 1, 'write_p99_ms': 5";

  @TempDir Path folder;

  @Test
  void drawsARunAndASweepInTheirBackendsColours() throws IOException {
    BufferedImage image =
        plot(
            "{'backend': 'leasehold', " + POINT + "}",
            "{'backend': 'valkey', 'steps': [{" + POINT + "}]}");
    int[] pixels =
        image.getRGB(0, 0, image.getWidth(), image.getHeight(), null, 0, image.getWidth());
    assertThat(Arrays.stream(pixels).distinct())
        .contains(0xFF0072B2, 0xFF009E73)
        .doesNotContain(0xFFD55E00);
  }

  @Test
  void refusesOtherFilesAndMixedWorkloads() {
    assertThatThrownBy(() -> plot("rate,p99")).hasMessageContaining("was not written by");
    assertThatThrownBy(() -> plot("{}")).hasMessageContaining("was not written by");
    String run = "{'backend': 'valkey', 'workload': '%s', " + POINT + "}";
    assertThatThrownBy(() -> plot(run.formatted("trades"), run.formatted("hotkey")))
        .hasMessageContaining("cannot be compared");
  }

  private BufferedImage plot(String... runs) throws IOException {
    var command = new PlotCommand();
    command.out = folder.resolve("plot.png");
    command.files = new ArrayList<>();
    for (String run : runs) {
      command.files.add(
          Files.writeString(Files.createTempFile(folder, "", ".json"), run.replace('\'', '"')));
    }
    command.call();
    return ImageIO.read(command.out.toFile());
  }
}
