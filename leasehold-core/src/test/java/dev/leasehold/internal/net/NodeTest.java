package dev.leasehold.internal.net;

import static dev.leasehold.internal.net.Station.client;
import static dev.leasehold.internal.net.Station.next;
import static dev.leasehold.internal.net.Station.server;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class NodeTest {
  private final List<Station> stations = new ArrayList<>();

  private Station start(NodeSettings settings) {
    Station station = new Station(settings);
    stations.add(station);
    return station;
  }

  @AfterEach
  void closeAll() {
    stations.forEach(Station::close);
  }

  private static void awaitLinks(Station station, int links) throws InterruptedException {
    while (station.node.openLinks() != links) {
      Thread.sleep(5);
    }
  }

  private static NodeSettings sweepingOften() {
    NodeSettings settings = server();
    settings.sweepNanos = 50 * Timing.MILLISECOND_NANOS;
    return settings;
  }

  @Test
  void aNodeThatDoesNotListenIsAnsweredOverItsOwnConnection() throws Exception {
    Station server = start(server().admitNewcomers());
    Station caller = start(client());

    caller.send(server.address(), new Note(1));
    Address from = next(server.arrivals).from();
    server.send(from, new Note(2));

    assertThat(from).isEqualTo(caller.address()).isNotEqualTo(start(client()).address());
    assertThat(from.port()).isZero();
    assertThat(next(caller.arrivals).from()).isEqualTo(server.address());
  }

  @Test
  void aPeerThatWasDialledByNameKeepsThatName() throws Exception {
    Station server = start(server().listen(new Address("localhost", 0)));
    Station caller = start(server());

    caller.send(server.address(), new Note(1));
    server.send(next(server.arrivals).from(), new Note(2));

    assertThat(next(caller.arrivals).from().host()).isEqualTo("localhost");
  }

  @Test
  void aNodeSendsToItself() throws Exception {
    Station alone = start(client());
    alone.send(alone.address(), new Note(7));
    assertThat(alone.nextNumber()).isEqualTo(7);
  }

  @Test
  void crossedDialsLoseNothingAndLeaveOneConnection() throws Exception {
    for (int round = 0; round < 20; round++) {
      try (Station a = new Station(server());
          Station b = new Station(server())) {
        for (int i = 0; i < 200; i++) {
          a.send(b.address(), new Note(i));
          b.send(a.address(), new Note(i));
        }
        for (Station station : List.of(a, b)) {
          Set<Long> numbers = new HashSet<>();
          for (int i = 0; i < 200; i++) {
            assertThat(numbers.add(station.nextNumber())).isTrue();
          }
          awaitLinks(station, 1);
          assertThat(station.losses).isEmpty();
        }
      }
    }
  }

  @Test
  void aSmallMessagePassesALargeOneWhichArrivesWhole() throws Exception {
    Station a = start(server());
    Station b = start(server());
    byte[] body = new byte[4 << 20];
    new Random(1).nextBytes(body);

    a.send(b.address(), new Note(1), new Note(2, body), new Note(3));

    assertThat(List.of(b.nextNumber(), b.nextNumber())).containsExactly(1L, 3L);
    assertThat(next(b.arrivals).note().body()).isEqualTo(body);
  }

  @Test
  void aMessageOfAFewPiecesLeavesInItsOwnTurn() throws Exception {
    Station a = start(server());
    Station b = start(server());
    a.send(b.address(), new Note(1));
    assertThat(b.nextNumber()).isEqualTo(1);

    a.node
        .env()
        .execute(
            () -> {
              a.node.env().send(b.address(), new Note(2, new byte[Outbox.PIECE_BYTES + 1]));
              a.send(b.address(), new Note(3));
            });

    assertThat(List.of(b.nextNumber(), b.nextNumber())).containsExactly(2L, 3L);
  }

  @Test
  void closeDeliversWhatWasSentEvenBeforeThereIsAConnection() throws Exception {
    Station a = start(server());
    Station b = start(server());

    a.send(b.address(), new Note(1), new Note(2, new byte[200_000]));
    a.close();

    assertThat(List.of(b.nextNumber(), b.nextNumber())).containsExactly(1L, 2L);
    assertThat(next(b.losses)).isEqualTo(a.address());
  }

  @Test
  void aRestartedPeerIsDialledAgain() throws Exception {
    Station a = start(server());
    Station b = start(server());
    a.send(b.address(), new Note(1));
    b.nextNumber();

    b.node.abort();
    assertThat(next(a.losses)).isEqualTo(b.address());
    Station again = start(server().listen(b.address()));
    a.send(b.address(), new Note(2));

    assertThat(again.nextNumber()).isEqualTo(2);
  }

  @Test
  void aFailingAddressIsNotDialledInATightLoop() throws Exception {
    Station a = start(server());
    Station stranger = start(server().clusterId("two"));
    long began = System.nanoTime();

    for (int i = 0; i < 5; i++) {
      a.send(stranger.address(), new Note(i));
      assertThat(next(a.losses)).isEqualTo(stranger.address());
    }

    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofMillis(300));
    assertThat(a.node.lastProblem().orElseThrow()).contains("belongs to cluster two");
    assertThat(stranger.arrivals).isEmpty();
  }

  @Test
  void aMemberAdmitsNobodyUntilItHasJoined() throws Exception {
    Station joining = start(client().listen(new Address("127.0.0.1", 0)));
    Station other = start(server());

    other.send(joining.address(), new Note(1));
    next(other.losses);
    joining.node.setClusterId("one");
    other.send(joining.address(), new Note(2));

    assertThat(joining.nextNumber()).isEqualTo(2);
  }

  @Test
  void aNewcomerIsTurnedAwayUnlessAllowed() throws Exception {
    Station member = start(server());
    Station newcomer = start(client());

    newcomer.send(member.address(), new Note(1));
    next(newcomer.losses);

    assertThat(newcomer.node.lastProblem().orElseThrow()).contains("newcomers");
    assertThat(member.arrivals).isEmpty();
  }

  @Test
  void joiningDropsAnotherClustersServer() throws Exception {
    Station server = start(server().admitNewcomers());
    Station newcomer = start(client());
    newcomer.send(server.address(), new Note(1));
    server.nextNumber();

    newcomer.node.setClusterId("two");

    assertThat(next(newcomer.losses)).isEqualTo(server.address());
  }

  @Test
  void badBytesCloseOnlyTheirOwnConnection() throws Exception {
    Station server = start(server());
    Station good = start(server());
    good.send(server.address(), new Note(1));
    server.nextNumber();
    Hello hello = new Hello("one", new Address("raw", 0), "");
    byte[] otherVersion = Wire.toBytes(hello::write);
    otherVersion[4]++;

    for (byte[] bytes :
        List.of(
            "GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8),
            otherVersion,
            afterHello(hello, out -> out.writeInt(Message.MAX_BYTES + 1)),
            afterHello(hello, out -> out.writeInt(1).writeByte(Note.TAG)),
            afterHello(hello, out -> out.writeInt(1).writeByte(0)))) {
      try (Socket raw = new Socket(server.address().host(), server.address().port())) {
        raw.getOutputStream().write(bytes);
        assertThat(Hello.read(new Buffer(raw.getInputStream().readAllBytes()))).isNotNull();
      }
    }

    good.send(server.address(), new Note(2));
    assertThat(server.nextNumber()).isEqualTo(2);
    assertThat(good.losses).isEmpty();
  }

  private static byte[] afterHello(Hello hello, Consumer<Buffer> rest) {
    return Wire.toBytes(((Consumer<Buffer>) hello::write).andThen(rest));
  }

  @Test
  void anIdleConnectionClosesQuietlyAndIsDialledAgain() throws Exception {
    Station a = start(server());
    Station b = start(sweepingOften());
    a.send(b.address(), new Note(1));
    b.nextNumber();

    awaitLinks(a, 0);
    a.send(b.address(), new Note(2));

    assertThat(b.nextNumber()).isEqualTo(2);
    assertThat(a.losses).isEmpty();
    assertThat(b.losses).isEmpty();
  }

  @Test
  void aConnectionThatGoesSilentIsGivenUp() throws Exception {
    Station a = start(sweepingOften());
    try (ServerSocket mute = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address = new Address("127.0.0.1", mute.getLocalPort());
      a.send(address, new Note(0));
      try (Socket socket = mute.accept()) {
        socket.getOutputStream().write(Wire.toBytes(new Hello("one", address, "")::write));
        while (a.losses.poll(20, TimeUnit.MILLISECONDS) == null) {
          a.send(address, new Note(1));
        }
        assertThat(a.node.lastProblem().orElseThrow()).containsPattern("silent|no greeting");
      }
    }
  }

  @Test
  void aSilentConnectionHasAnotherDialledBesideItBeforeItIsGivenUp() throws Exception {
    NodeSettings neverGivingUp = server();
    neverGivingUp.sweepNanos = 3600 * Timing.SECOND_NANOS;
    Station a = start(neverGivingUp);
    Address address;
    Socket dropped;
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", port.getLocalPort());
      a.send(address, new Note(0));
      dropped = port.accept();
    }
    try (dropped) {
      Station b = start(server().listen(address));
      dropped.getOutputStream().write(Wire.toBytes(new Hello("one", address, "")::write));
      do {
        a.send(address, new Note(1));
      } while (b.arrivals.poll(20, TimeUnit.MILLISECONDS) == null);

      assertThat(a.losses).isEmpty();
    }
  }

  @ParameterizedTest(name = "when this node is called {0}")
  @ValueSource(strings = {"0.invalid", "z.invalid"})
  void aPeerThatLostItsConnectionUnnoticedIsAnsweredOnItsNewOne(String name) throws Exception {
    Station a = start(server().advertise(new Address(name, 0)));
    try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address = new Address("127.0.0.1", peer.getLocalPort());
      Hello hello = new Hello("one", address, "");
      byte[] note = Wire.toBytes(out -> Messages.put(out, new Note(1)));
      byte[] greeting = afterHello(hello, out -> out.writeInt(note.length).writeBytes(note));
      a.send(address, new Note(0));
      try (Socket forgotten = peer.accept();
          Socket fresh = new Socket(peer.getInetAddress(), a.address().port())) {
        forgotten.getOutputStream().write(greeting);
        a.nextNumber();
        fresh.getOutputStream().write(greeting);
        a.nextNumber();

        a.send(address, new Note(1));

        byte[] expected =
            afterHello(
                new Hello("one", a.address(), ""),
                out -> out.writeInt(note.length).writeBytes(note));
        assertThat(fresh.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
      }
    }
  }

  @Test
  void messagesPastTheBoundAreDroppedAndReported() throws Exception {
    Station a = start(server());
    Station b = start(server());
    Note[] notes = new Note[40];
    Arrays.fill(notes, new Note(1, new byte[LinkTable.MAX_UNSENT_BYTES / 32]));

    a.send(b.address(), notes);
    assertThat(next(a.losses)).isEqualTo(b.address());
    for (int i = 0; i < 32; i++) {
      b.nextNumber();
    }
    a.send(b.address(), new Note(2, notes[0].body()));

    assertThat(b.nextNumber()).isEqualTo(2);
  }

  @Test
  void aMessageThatIsTooLargeIsLostAndFailsNothingElse() throws Exception {
    BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    Station a = start(server().onFailure(failures::add));
    Station b = start(server());

    a.send(b.address(), new Note(1), new Note(2, new byte[Message.MAX_BYTES]), new Note(3));

    assertThat(List.of(b.nextNumber(), b.nextNumber())).containsExactly(1L, 3L);
    assertThat(failures).isEmpty();
  }

  @Test
  void aFailureIsPassedOnAndTheNodeRunsOn() throws Exception {
    BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    Station a = start(server().onFailure(failures::add));
    Station b = start(server());

    Message unwritable =
        new Message() {
          @Override
          public int tag() {
            throw new IllegalStateException("It has no tag");
          }
        };
    a.send(b.address(), new Note(1), unwritable);
    assertThat(next(failures)).hasMessage("It has no tag");
    a.send(b.address(), new Note(3));

    assertThat(List.of(b.nextNumber(), b.nextNumber())).containsExactly(1L, 3L);
  }

  @Test
  void aTurnComesWhenAskedForAndNotOtherwise() throws Exception {
    Station a = start(client());
    BlockingQueue<Long> turns = new LinkedBlockingQueue<>();
    long dueNanos = Clock.SYSTEM.nanos() + 100 * Timing.MILLISECOND_NANOS;
    a.node
        .env()
        .execute(
            () ->
                a.onEndTurn =
                    () -> {
                      long now = Clock.SYSTEM.nanos();
                      turns.add(now);
                      return now < dueNanos ? dueNanos : Long.MAX_VALUE;
                    });

    long first = next(turns);
    long last = first >= dueNanos ? first : next(turns);
    assertThat(last).isGreaterThanOrEqualTo(dueNanos);
    assertThat(turns.poll(200, TimeUnit.MILLISECONDS)).isNull();
  }

  @Test
  void noTaskMissesItsWakeUp() {
    Station a = start(client());
    AtomicInteger ran = new AtomicInteger();
    for (int i = 0; i < 20_000; i++) {
      CompletableFuture.runAsync(ran::incrementAndGet, a.node.env()).join();
    }
    assertThat(ran).hasValue(20_000);
  }

  @Test
  void listeningIsRefusedWithTheCause() {
    Address taken = start(server()).address();
    assertThatThrownBy(() -> Node.bind(server().listen(taken)))
        .hasMessageContaining("Cannot listen on " + taken);
    assertThatThrownBy(() -> Node.bind(server().listen(new Address("0.0.0.0", 0))))
        .hasMessageContaining("needs TLS");
    assertThatThrownBy(
            () ->
                Node.bind(
                    server().security(Security.plaintext()).listen(new Address("0.0.0.0", 0))))
        .hasMessageContaining("advertise");
  }
}
