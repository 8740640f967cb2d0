package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DirectMemoryTest {
  @Test
  @Timeout(180)
  void largeMessagesToManyPeersNeedHardlyAnyDirectMemory(@TempDir Path folder) throws Exception {
    OwnJvm.assertPasses(DirectMemoryTest.class, folder, "-Xmx1g", "-XX:MaxDirectMemorySize=2m");
  }

  public static void main(String[] args) throws Exception {
    byte[] value = new byte[4 << 20];
    new SplittableRandom(1).nextBytes(value);
    Station sender = new Station(Station.server());
    List<Station> peers = Stream.generate(() -> new Station(Station.server())).limit(8).toList();
    for (Station peer : peers) {
      sender.send(peer.address(), new Note(1, value), new Note(2, value));
    }
    for (Station peer : peers) {
      assertThat(Station.next(peer.arrivals).note().body()).isEqualTo(value);
      assertThat(Station.next(peer.arrivals).note().body()).isEqualTo(value);
    }
    assertThat(sender.losses).isEmpty();
  }
}
