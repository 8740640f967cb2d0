package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedPortTest {
  @Test
  void eachNodeOnAPortGetsItsOwnMessagesAndAnswersThem() throws InterruptedException {
    Address port = freeAddress();
    try (Station owner = new Station(Station.server().listen(port).sharePort());
        Station first = new Station(Station.server().listen(port.named("first")));
        Station second = new Station(Station.server().listen(port.named("second")));
        Station client = new Station(Station.client().clusterId("one"))) {
      long number = 0;
      for (Station server : List.of(first, owner, second)) {
        client.send(server.address(), new Note(++number));
        Station.Arrival arrival = Station.next(server.arrivals);
        assertThat(arrival.note().number()).isEqualTo(number);

        server.send(arrival.from(), new Note(-number));
        assertThat(Station.next(client.arrivals).from()).isEqualTo(server.address());
      }
      first.send(second.address(), new Note(9));
      assertThat(Station.next(second.arrivals).from()).isEqualTo(port.named("first"));
    }
  }

  @Test
  void aNameThatIsGoneIsALossAndMayBeUsedAgain() throws InterruptedException {
    Address port = freeAddress();
    Address named = port.named("guest");
    try (Station owner = new Station(Station.server().listen(port).sharePort());
        Station client = new Station(Station.client().clusterId("one"))) {
      new Station(Station.server().listen(named)).node.abort();
      client.send(named, new Note(1));
      assertThat(Station.next(client.losses)).isEqualTo(named);

      try (Station again = new Station(Station.server().listen(named))) {
        client.send(named, new Note(2));
        assertThat(again.nextNumber()).isEqualTo(2);
      }
      assertThat(owner.arrivals).isEmpty();
    }
  }

  private static Address freeAddress() {
    try (Station probe = new Station(Station.server())) {
      return probe.address();
    }
  }
}
