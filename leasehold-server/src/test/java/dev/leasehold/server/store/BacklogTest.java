package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.replication.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Offers 400 MiB a second to a worker with a given disk, in steps of a millisecond. */
class BacklogTest {
  private static final long MIB = 1 << 20;
  private static final long BUFFER = 256 * MIB;

  private long nanos;
  private final Backlog backlog = new Backlog(BUFFER, () -> nanos);
  private long waitingBytes;
  private long unflushedBytes;
  private long slowestRate;

  /** Returns the bytes a second that were taken. */
  private long run(int seconds, long diskBytesPerSecond) {
    long taken = 0;
    slowestRate = Long.MAX_VALUE;
    for (int i = 0; i < seconds * 1000; i++) {
      nanos += Timing.MILLISECOND_NANOS;
      long rate = backlog.isNearlyFull() ? 0 : Math.min(400 * MIB, backlog.writeBytesPerSecond());
      slowestRate = Math.min(slowestRate, rate);
      backlog.add(rate / 1000);
      waitingBytes += rate / 1000;
      taken += rate / 1000;
      assertThat(backlog.isFull()).isFalse();
      if (unflushedBytes > 0) {
        unflushedBytes -= Math.min(diskBytesPerSecond, backlog.diskBytesPerSecond()) / 1000;
        if (unflushedBytes <= 0) {
          backlog.ended();
        }
      }
      if (unflushedBytes <= 0 && waitingBytes >= BUFFER) {
        waitingBytes -= BUFFER;
        backlog.began(BUFFER);
        backlog.ended();
        backlog.began(0);
        unflushedBytes = BUFFER;
      }
    }
    return taken / seconds;
  }

  @Test
  void aQuickDiskIsGivenAllThatIsOffered() {
    run(10, 2000 * MIB);
    assertThat(run(30, 2000 * MIB)).isGreaterThan(399 * MIB);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 60, 200})
  void aSlowDiskSetsTheRateAndOnceThatIsKnownWritesNeverStop(int diskMib) {
    run(10, 2000 * MIB);
    run(60, diskMib * MIB);
    assertThat(run(300, diskMib * MIB)).isGreaterThan(diskMib * MIB * 9 / 10);
    assertThat(slowestRate).isGreaterThan(diskMib * MIB * 2 / 5);
  }

  @Test
  void aWorkerThatKeepsUpLeavesTheDiskToTheLog() {
    backlog.add(BUFFER + BUFFER / 4);
    assertThat(backlog.writeBytesPerSecond()).isEqualTo(Role.ANY_RATE);
    assertThat(backlog.diskBytesPerSecond()).isEqualTo(Backlog.LEAST_DISK_BYTES_PER_SECOND);
    backlog.began(BUFFER);
    assertThat(backlog.diskBytesPerSecond()).isLessThan(150 * MIB);
  }

  @Test
  void compactionsFitASmallDiskUnlessTheWritesNeedMore() {
    for (long mib : new long[] {10, 60, 10}) {
      for (int second = 0; second < 300; second++) {
        nanos += Timing.SECOND_NANOS;
        backlog.add(mib * MIB);
        backlog.began(mib * MIB);
        backlog.ended();
      }
      long readAndWritten = 2 * backlog.diskBytesPerSecond();
      assertThat(readAndWritten).isBetween(5 * mib * MIB, Math.max(100, 7 * mib) * MIB);
    }
  }

  @Test
  void itIsStalledOnlyWhileOneLongTaskLetsTheLastBufferFill() {
    backlog.add(BUFFER);
    backlog.began(0);
    nanos += 10 * Timing.SECOND_NANOS;
    assertThat(backlog.isStalled()).isFalse();

    backlog.add(BUFFER);
    assertThat(backlog.isStalled()).isTrue();

    backlog.ended();
    backlog.began(BUFFER);
    assertThat(backlog.isStalled()).isFalse();
  }
}
