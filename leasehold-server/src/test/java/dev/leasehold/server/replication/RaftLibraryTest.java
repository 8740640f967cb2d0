package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftLibraryTest {
  @TempDir Path root;

  @Test
  void flightRecorderTakesSamplesBesideARunningReplica() throws Exception {
    CountDownLatch samples = new CountDownLatch(10);
    try (TestGroup group = new TestGroup(root, 1);
        RecordingStream recording = new RecordingStream()) {
      recording.enable("jdk.ExecutionSample").withPeriod(Duration.ofMillis(10));
      recording.onEvent("jdk.ExecutionSample", sample -> samples.countDown());
      recording.startAsync();
      group.add(1, Long.BYTES);
      long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
      while (samples.getCount() > 0 && System.nanoTime() < deadline) {
        Thread.onSpinWait();
      }
    }
    assertThat(samples.getCount()).isZero();
  }
}
