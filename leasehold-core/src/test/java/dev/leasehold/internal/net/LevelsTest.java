package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.socket.Buffers;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Release;
import dev.leasehold.internal.wire.Wire;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class LevelsTest {
  private static final Level PREVIOUS = Level.V0_11;
  private static final String STEP =
      "stop every member, gateway and server that is older than 0.12.0";

  /** A message that only this level can read, and what it gets instead. */
  private record Novel(Message older) implements Message {
    @Override
    public int tag() {
      return Note.TAG;
    }

    @Override
    public void write(Buffer out) {
      new Note(4).write(out);
    }

    @Override
    public Message at(Level level) {
      return level.has(Level.CURRENT) ? this : older;
    }
  }

  private static byte[] frames(Note... notes) {
    Outbox outbox = new Outbox(new Buffers());
    List.of(notes).forEach(note -> outbox.add(note, Level.CURRENT));
    return outbox.takeFrames().toArray();
  }

  /** Plays the release after this one, which still talks to the level before its own. */
  private static Station rollingStation() throws IOException {
    NodeSettings settings = Station.server();
    settings.oldestLevel = PREVIOUS;
    return new Station(settings);
  }

  private static byte[] oldGreeting(Address sender) {
    return Wire.toBytes(new Hello("one", sender, "", "0.11.1", PREVIOUS)::write);
  }

  /** It names no release and no level. */
  private static byte[] greetingOf030(Address sender) {
    byte[] body =
        Wire.toBytes(
            out -> {
              Wire.putString(out, "one");
              Address.put(out, sender);
              Wire.putString(out, "");
            });
    return Wire.toBytes(
        out -> out.writeInt(0x4C484C44).writeByte(1).writeShort(body.length).writeBytes(body));
  }

  private static Level level(Station station, Address peer) {
    Env env = station.node.env();
    return CompletableFuture.supplyAsync(() -> env.level(peer), env).join();
  }

  @Test
  void aNewPeerGetsTheNewFormEvenOfTheFirstMessage() throws Exception {
    try (Station a = new Station(Station.server());
        Station b = new Station(Station.server())) {
      assertThat(level(a, b.address())).isEqualTo(Level.OLDEST);
      a.send(b.address(), new Novel(null));

      assertThat(b.nextNumber()).isEqualTo(4);
      assertThat(level(b, a.address())).isEqualTo(Level.CURRENT);
      assertThat(b.node.releaseOf(a.address())).contains(Release.NAME);
    }
  }

  @Test
  void anOldPeerGetsOnlyOldFormsInOrderBeforeAndAfterItsGreeting() throws Exception {
    try (Station a = rollingStation();
        ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address old = new Address("127.0.0.1", port.getLocalPort());
      Message[] messages = {new Note(1), new Novel(null), new Novel(new Note(3)), new Note(5)};
      byte[] expected = frames(new Note(1), new Note(3), new Note(5));
      a.send(old, messages);
      try (Socket socket = port.accept()) {
        socket.getOutputStream().write(oldGreeting(old));
        socket
            .getInputStream()
            .skipNBytes(Wire.toBytes(new Hello("one", a.address(), "")::write).length);
        assertThat(socket.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
        a.send(old, messages);
        assertThat(socket.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
        assertThat(level(a, old)).isEqualTo(PREVIOUS);
        assertThat(a.node.releaseOf(old)).contains("0.11.1");
      }
    }
  }

  @Test
  void aCallerOf030IsToldTheStepAndIsNotHeard() throws Exception {
    try (Station a = new Station(Station.server());
        Socket socket = new Socket(a.address().host(), a.address().port())) {
      ByteArrayOutputStream sent = new ByteArrayOutputStream();
      sent.write(greetingOf030(new Address("old", 7000)));
      sent.write(frames(new Note(1)));
      sent.writeTo(socket.getOutputStream());

      Hello answer = Hello.read(new Buffer(64).writeBytes(socket.getInputStream().readAllBytes()));
      assertThat(answer.refusal()).contains("release 0.3.0, at old:7000", STEP);
      assertThat(a.arrivals).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0.4.0,V0_4",
    "0.4.1,V0_4_1",
    "0.5.0,V0_5",
    "0.6.0,V0_6",
    "0.7.0,V0_7",
    "0.7.2,V0_7_1",
    "0.8.0,V0_8",
    "0.9.1,V0_9",
    "0.10.0,V0_10",
    "0.11.1,V0_11"
  })
  void anOlderCallerIsToldTheStepAndIsNotHeard(String release, Level level) throws Exception {
    try (Station a = new Station(Station.server());
        Socket socket = new Socket(a.address().host(), a.address().port())) {
      ByteArrayOutputStream sent = new ByteArrayOutputStream();
      sent.write(
          Wire.toBytes(new Hello("one", new Address("old", 7000), "", release, level)::write));
      sent.write(frames(new Note(1)));
      sent.writeTo(socket.getOutputStream());

      Hello answer = Hello.read(new Buffer(64).writeBytes(socket.getInputStream().readAllBytes()));
      assertThat(answer.refusal()).contains("release " + release, STEP);
      assertThat(a.arrivals).isEmpty();
    }
  }

  @Test
  void aListenerOf030IsSentNothingAndIsNamedAsTheProblem() throws Exception {
    try (Station a = new Station(Station.server());
        ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address old = new Address("127.0.0.1", port.getLocalPort());
      a.send(old, new Note(1));
      try (Socket socket = port.accept()) {
        socket.getOutputStream().write(greetingOf030(old));
        assertThat(socket.getInputStream().readAllBytes())
            .isEqualTo(Wire.toBytes(new Hello("one", a.address(), "")::write));
      }
      assertThat(Station.next(a.losses)).isEqualTo(old);
      assertThat(a.node.lastProblem().orElseThrow()).contains("release 0.3.0, at " + old, STEP);
    }
  }

  @Test
  void whatWaitedForANewPeerIsLostIfItComesBackOlder() {
    Outbox outbox = new Outbox(new Buffers());
    outbox.add(new Novel(null), Level.CURRENT);

    assertThat(outbox.fitTo(PREVIOUS)).isFalse();
    assertThat(outbox.bytes()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"V0_11", "V0_12"})
  void whatWaitedForAConnectionGoesAsItWasWhenSent(Level peer) {
    byte[] reused = {1, 2, 3};
    Outbox outbox = new Outbox(new Buffers());
    outbox.add(new Note(1, reused), null);
    outbox.add(new Novel(new Note(2, reused)), null);
    assertThat(outbox.bytes()).isPositive();
    Arrays.fill(reused, (byte) 9);

    assertThat(outbox.fitTo(peer)).isTrue();
    byte[] sent = {1, 2, 3};
    assertThat(outbox.takeFrames().toArray())
        .isEqualTo(
            frames(new Note(1, sent), peer.has(Level.CURRENT) ? new Note(4) : new Note(2, sent)));
    assertThat(outbox.isEmpty()).isTrue();
  }

  @Test
  void aLaterReleaseIsTalkedToAtThisOnesLevel() {
    Buffer greeting = new Buffer(64);
    new Hello("one", new Address("later", 1), "").write(greeting);
    greeting.writerIndex(greeting.writerIndex() - 1).writeByte(200).writeLong(7);
    ByteBuffer header = greeting.nioBuffer();
    header.putShort(5, (short) (header.getShort(5) + Long.BYTES));

    assertThat(Hello.read(greeting).level()).isEqualTo(Level.CURRENT);
  }

  @Test
  void theReleaseIsNamedAsInThePom() throws IOException {
    assertThat(Files.readString(Path.of("pom.xml"))).contains("<version>" + Release.NAME + "<");
  }
}
