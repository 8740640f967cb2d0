package dev.leasehold.lab.history;

import static dev.leasehold.lab.history.TenureRecorder.LEASE_UNTIL;
import static dev.leasehold.lab.history.TenureRecorder.SERVING;
import static dev.leasehold.lab.history.TenureRecorder.STOPPED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.lab.history.Violation.Kind;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One key on two hosts, with 10 ms allowed for their clocks. A file whose process was descheduled
 * between its two clock readings has an offset that is too low, here by 50 ms.
 */
class HostClocksTest {
  private static final State BEFORE = State.initial(0);
  private static final State AFTER = BEFORE.after(1, 5);
  private static final int OFFSET_POSITION = 16;

  @TempDir Path folder;

  @Test
  void aLowOffsetMakesNoReadLookStale() throws IOException {
    writeAndRead(recorder("east", "ada"), 1040, 1041, recorder("west", "bo"), 1020);
    recorder("east", "cy");
    setOffsets("east", "ada", -50);
    assertThat(check()).isEmpty();
  }

  @Test
  void aLowOffsetHidesNoStaleRead() throws IOException {
    writeAndRead(recorder("east", "ada"), 1000, 1001, recorder("west", "bo"), 1020);
    recorder("west", "cy");
    setOffsets("west", "bo", -50);
    assertThat(check()).containsExactly(Kind.NOT_LINEARIZABLE);
  }

  @Test
  void hostsThatWereBootedCloseTogetherKeepTheirOwnOffsets() throws IOException {
    writeAndRead(recorder("east", "ada"), 1000, 1001, recorder("west", "bo"), 1020);
    setOffsets("west", "bo", -50);
    assertThat(check()).isEmpty();
  }

  @Test
  void aLowOffsetMakesNoHeirLookEarly() throws IOException {
    handOver(1000, 1020);
    setOffsets("west", "heir", -50);
    assertThat(check()).isEmpty();
  }

  @Test
  void aLowOffsetHidesNoOwnerThatStoppedLate() throws IOException {
    handOver(1040, 1020);
    setOffsets("east", "owner", -50);
    assertThat(check()).containsExactly(Kind.TWO_OWNERS);
  }

  @Test
  void aMeasuredOffsetShowsAStaleReadThatTheClocksHid() throws IOException {
    writeAndRead(recorder("east", "ada"), 1000, 1001, recorder("west", "bo"), 980);
    setOffsets("west", "bo", 0);
    Duration error = Duration.ofMillis(1);
    var clocks = new Clocks(Map.of(folder.resolve("west"), at(30)), error, error);

    assertThat(check()).isEmpty();
    assertThat(Checker.check(folder, 1, clocks).violations()).isOne();
  }

  private Recorder recorder(String host, String process) {
    return new Recorder(folder.resolve(host), process);
  }

  /** The read sees the value from before the write. */
  private static void writeAndRead(
      Recorder writer, int startMillis, int endMillis, Recorder reader, int readMillis) {
    int attempt = writer.invoke(1, 0, Recorder.NO_KEY, 5, at(startMillis));
    writer.applied(attempt, at(endMillis), AFTER, null);
    reader.read(0, at(readMillis), at(readMillis + 1), BEFORE);
    reader.finalRead(0, at(9000), at(9001), AFTER);
  }

  private void handOver(int stoppedMillis, int heirMillis) {
    recorder("east", "ada");
    recorder("west", "bo").finalRead(0, at(9000), at(9001), BEFORE);
    var owner = new TenureRecorder(folder.resolve("east"), "owner");
    owner.record(LEASE_UNTIL, at(5000), 1, 0, 0);
    owner.record(SERVING, at(1), 1, 0, 10);
    owner.record(STOPPED, at(stoppedMillis), 1, 0, 10);
    new TenureRecorder(folder.resolve("west"), "heir").record(SERVING, at(heirMillis), 2, 0, 11);
  }

  /** Gives one process's files this offset, and all others none. */
  private void setOffsets(String host, String process, int millis) throws IOException {
    for (Path path : Tape.files(folder, "")) {
      if (path.toFile().isFile()) {
        boolean chosen = path.toString().startsWith(folder.resolve(host).resolve(process) + ".");
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          file.seek(OFFSET_POSITION);
          file.writeLong(chosen ? at(millis) : 0);
        }
      }
    }
  }

  private List<Kind> check() {
    return Checker.check(folder, 1, Duration.ofMillis(10)).examples().stream()
        .map(Violation::kind)
        .toList();
  }

  private static long at(int millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
