package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's listed port is mute or closed, and only the follower knows where it listens. */
@Timeout(120)
class DetourTest {
  private ServerSocket mute;
  private Address listed;
  private Station leader;
  private Station follower;
  private Station caller;
  private volatile Address followed;

  @BeforeEach
  void start() throws IOException {
    mute = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    listed = new Address("127.0.0.1", mute.getLocalPort());
    follower = new Station(Station.server().sharePort().relayTo(() -> followed));
    Address hidden = new Address("127.0.0.1", 0).named("hidden");
    leader = new Station(Station.server().listen(hidden).advertise(listed));
    followed = follower.address().named("hidden");
    caller = new Station(Station.client().clusterId("one").aliases(List.of(listed)));
  }

  @AfterEach
  void stop() throws IOException {
    List.of(caller, leader, follower).forEach(station -> station.node.abort());
    mute.close();
  }

  private boolean reaches(Station station, Station from, int tries) throws InterruptedException {
    for (int i = 0; i < tries; i++) {
      from.send(listed, new Note(0));
      from.node.env().execute(() -> from.node.env().offerDetour(listed, follower.address()));
      if (station.arrivals.poll(50, TimeUnit.MILLISECONDS) != null) {
        return true;
      }
    }
    return false;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderOutOfReachIsCalledAndAnswersThroughItsFollower(boolean refuses) throws Exception {
    if (refuses) {
      mute.close();
    }
    assertThat(reaches(leader, caller, 1000)).isTrue();
    byte[] large = new byte[12 << 20];
    new Random(1).nextBytes(large);
    leader.send(caller.address(), new Note(1, large));
    Station.Arrival answer = Station.next(caller.arrivals);
    assertThat(answer.from()).isEqualTo(listed);
    assertThat(answer.note().body()).isEqualTo(large);
  }

  @Test
  void aHandshakeThatWaitsForTheCallersOwnStepOpensNoDetour() throws Exception {
    CompletableFuture<Void> cpu = new CompletableFuture<>();
    @SuppressWarnings("serial")
    SecureRandom starved =
        new SecureRandom() {
          @Override
          public void nextBytes(byte[] bytes) {
            if (Thread.currentThread().getName().startsWith("leasehold-handshake")) {
              cpu.join();
            }
            super.nextBytes(bytes);
          }
        };
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, null, starved);
    try (Station slow = new Station(Station.client().security(Security.of(context)));
        ServerSocket relay = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      relay.setSoTimeout(50);
      assertThat(dials(slow, relay, 30)).isFalse();
      cpu.complete(null);
      assertThat(dials(slow, relay, 1000)).isTrue();
    } finally {
      cpu.complete(null);
    }
  }

  private boolean dials(Station from, ServerSocket relay, int tries) throws IOException {
    Address via = new Address("127.0.0.1", relay.getLocalPort());
    for (int i = 0; i < tries; i++) {
      from.send(listed, new Note(0));
      from.node.env().execute(() -> from.node.env().offerDetour(listed, via));
      try {
        relay.accept().close();
        return true;
      } catch (SocketTimeoutException notYet) {
        // The next offer may be taken.
      }
    }
    return false;
  }

  @Test
  void theDirectWayIsTakenAgainOnceItWorks() throws Exception {
    assertThat(reaches(leader, caller, 1000)).isTrue();
    mute.close();
    try (Station direct = new Station(Station.server().listen(listed))) {
      assertThat(reaches(direct, caller, 1000)).isTrue();
    }
  }

  @Test
  void theCallerHearsWhenTheLeaderDies() throws Exception {
    assertThat(reaches(leader, caller, 1000)).isTrue();
    caller.losses.clear();
    leader.node.abort();
    assertThat(Station.next(caller.losses)).isEqualTo(listed);
  }

  @Test
  void aFollowersNextLeaderIsNotTakenForTheOneThatItNamed() throws Exception {
    mute.close();
    try (Station next = new Station(Station.server())) {
      followed = next.address();
      assertThat(reaches(next, caller, 30)).isFalse();
    }
  }

  @Test
  void theLeaderStillRefusesAnotherClustersCaller() throws Exception {
    mute.close();
    try (Station stranger = new Station(Station.client().clusterId("two"))) {
      assertThat(reaches(leader, stranger, 30)).isFalse();
    }
  }

  @Test
  void aDetourIsReportedUntilTheDirectWayWorks() throws Exception {
    while (caller.node.env().detours().isEmpty()) {
      reaches(leader, caller, 1);
    }
    assertThat(caller.node.env().detours())
        .singleElement()
        .asString()
        .contains(listed.toString(), follower.address().toString());

    mute.close();
    try (Station direct = new Station(Station.server().listen(listed))) {
      while (!caller.node.env().detours().isEmpty()) {
        reaches(direct, caller, 1);
      }
    }
  }
}
