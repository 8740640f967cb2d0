package dev.leasehold.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.config.ClusterFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionsTest {
  private static final String SAMPLE = "format=1\nversion=7\nnumbers=2,5\n";

  private final List<Throwable> failures = new ArrayList<>();

  @TempDir Path data;

  @Test
  void theStoredSampleDecidesWhichPartitionsAreKept() throws IOException {
    Files.writeString(data.resolve("partitions"), SAMPLE);
    for (int partition : new int[] {0, 2, 5}) {
      Files.createDirectory(data.resolve("directory-" + partition));
    }

    assertThatThrownBy(open()::start).hasMessage("asked to start 2");

    assertThat(data.resolve("directory-0")).doesNotExist();
    assertThat(data.resolve("directory-2")).isDirectory();
    assertThat(data.resolve("directory-5")).isDirectory();
  }

  @Test
  void aLaterFormatIsRefused() throws IOException {
    String later = SAMPLE.replace("format=1", "format=3");
    CRC32C checksum = new CRC32C();
    checksum.update(later.getBytes(StandardCharsets.UTF_8));
    Files.writeString(data.resolve("partitions"), later + "checksum=" + checksum.getValue() + "\n");

    assertThatThrownBy(this::open).hasMessageContaining("is of neither format 1 nor 2");
  }

  @Test
  void aFlippedBitDeletesNoPartition() throws IOException {
    Path file = Files.writeString(data.resolve("partitions"), SAMPLE);
    open();
    Files.writeString(file, Files.readString(file).replace("2,5", "2,4"));

    assertThatThrownBy(this::open).hasMessageContaining("partitions is damaged");
  }

  @Test
  void aMapThatFindsNoThreadStopsTheServer() throws IOException {
    Partitions partitions = open();
    InheritableThreadLocal<Boolean> barren =
        new InheritableThreadLocal<>() {
          @Override
          protected Boolean childValue(Boolean parents) {
            throw new OutOfMemoryError("unable to create native thread");
          }
        };
    RangeMap map = ClusterFile.create(TestPorts.servers(1), 2, List.of()).layout().partitionMap();

    barren.set(true);
    try {
      partitions.follow(map);
    } finally {
      barren.remove();
    }

    assertThat(failures).singleElement().isInstanceOf(OutOfMemoryError.class);
  }

  /** Its starter throws, so that the test needs no replica. */
  private Partitions open() throws IOException {
    return new Partitions(
        data,
        1,
        (partition, logged) -> logged,
        (partition, peers) -> {
          throw new IOException("asked to start " + partition);
        },
        new ArrayList<>(),
        failures::add);
  }
}
