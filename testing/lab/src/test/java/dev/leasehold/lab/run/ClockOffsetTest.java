package dev.leasehold.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.net.DatagramSocket;
import org.junit.jupiter.api.Test;

class ClockOffsetTest {
  @Test
  void theBoundsOfAHostAgainstItselfIncludeZero() throws IOException {
    Address address = new Address("127.0.0.1", Ports.reserve());
    DatagramSocket server = ClockOffset.serve(address);
    try (server) {
      ClockOffset offset = ClockOffset.measure(address);

      assertThat(0L).isBetween(offset.leastNanos(), offset.mostNanos());
    }
  }

  @Test
  void aDriftBetweenTwoMeasurementsWidensTheError() {
    ClockOffset both = new ClockOffset(10, 14).covering(new ClockOffset(20, 26));

    assertThat(both.middleNanos()).isEqualTo(18);
    assertThat(both.errorNanos()).isEqualTo(8);
  }
}
