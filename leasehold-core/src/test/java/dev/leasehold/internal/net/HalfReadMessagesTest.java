package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class HalfReadMessagesTest {
  private static final int FLEET = 100;

  @Test
  void aFleetSendsThreeTimesTheHeapAtOnce(@TempDir Path folder) throws Exception {
    OwnJvm.assertPasses(
        HalfReadMessagesTest.class, folder, "-Xmx128m", "-XX:+ExitOnOutOfMemoryError");
  }

  public static void main(String[] args) throws Exception {
    byte[] value = new byte[4 << 20];
    new SplittableRandom(1).nextBytes(value);
    byte[] frames = inPieces(new Note(1, value));
    Station server = new Station(Station.server());
    // The server takes a turn only once the last message has been checked, so none piles up here.
    server.onEndTurn =
        () -> {
          while (!server.arrivals.isEmpty()) {
            Thread.onSpinWait();
          }
          return Long.MAX_VALUE;
        };
    CountDownLatch nearlyDone = new CountDownLatch(FLEET);
    List<Socket> sockets = new ArrayList<>();
    for (int i = 0; i < FLEET; i++) {
      Socket socket = greeted(server, i);
      sockets.add(socket);
      Thread sender = new Thread(() -> send(socket, frames, nearlyDone));
      sender.setDaemon(true);
      sender.start();
    }
    for (int i = 0; i < FLEET; i++) {
      assertThat(Station.next(server.arrivals).note().body()).isEqualTo(value);
    }
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  /**
   * Keeps the end back for a moment, so that all messages are half-read if the server lets them.
   */
  private static void send(Socket socket, byte[] frames, CountDownLatch nearlyDone) {
    try {
      OutputStream out = socket.getOutputStream();
      out.write(frames, 0, frames.length - 1);
      nearlyDone.countDown();
      var unused = nearlyDone.await(300, TimeUnit.MILLISECONDS);
      out.write(frames, frames.length - 1, 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Test
  void aStalledSenderHoldsUpNoSmallMessageAndNoLargeOneForLong() throws Exception {
    NodeSettings settings = Station.server();
    settings.halfReadBytes = Outbox.PIECE_BYTES;
    byte[] frames = inPieces(new Note(0, new byte[4 << 20]));
    byte[] small = Wire.toBytes(out -> Messages.put(out, new Note(1)));
    try (Station server = new Station(settings);
        Station large = new Station(Station.server());
        Station other = new Station(Station.server());
        Socket stalled = greeted(server, 0)) {
      stalled.getOutputStream().write(frames, 0, 8 * (Frame.HEADER_BYTES + Outbox.PIECE_BYTES));
      stalled
          .getOutputStream()
          .write(Wire.toBytes(out -> out.writeInt(small.length).writeBytes(small)));
      assertThat(server.nextNumber()).isEqualTo(1);

      large.send(server.address(), new Note(3, new byte[4 << 20]));
      other.send(server.address(), new Note(2));
      assertThat(server.nextNumber()).isEqualTo(2);
      assertThat(server.nextNumber()).isEqualTo(3);
      assertThat(Station.next(server.losses)).isEqualTo(new Address("sender", 0));
      assertThat(large.losses).isEmpty();
    }
  }

  @Test
  void aLinkIsBackedUpWhileAMessageIsHalfRead() throws Exception {
    byte[] frames = inPieces(new Note(0, new byte[1 << 20]));
    int first = Frame.HEADER_BYTES + Outbox.PIECE_BYTES;
    byte[] small = Wire.toBytes(out -> Messages.put(out, new Note(1)));
    try (Station server = new Station(Station.server());
        Socket sender = greeted(server, 0)) {
      OutputStream out = sender.getOutputStream();
      out.write(frames, 0, first);
      out.write(Wire.toBytes(frame -> frame.writeInt(small.length).writeBytes(small)));
      Address from = Station.next(server.arrivals).from();
      assertThat(isBackedUp(server, from)).isTrue();

      out.write(frames, first, frames.length - first);
      server.nextNumber();
      assertThat(isBackedUp(server, from)).isFalse();
    }
  }

  @Test
  void soIsItWhileThePeerDoesNotRead() throws Exception {
    try (Station server = new Station(Station.server());
        Socket reader = greeted(server, 0)) {
      byte[] small = Wire.toBytes(out -> Messages.put(out, new Note(1)));
      reader
          .getOutputStream()
          .write(Wire.toBytes(frame -> frame.writeInt(small.length).writeBytes(small)));
      Address from = Station.next(server.arrivals).from();
      server.send(from, new Note(2, new byte[30 << 20]));
      assertThat(reader.getInputStream().readNBytes(1 << 20)).hasSize(1 << 20);
      assertThat(isBackedUp(server, from)).isTrue();
    }
  }

  private static boolean isBackedUp(Station station, Address peer) {
    Env env = station.node.env();
    return CompletableFuture.supplyAsync(() -> env.isBackedUp(peer), env).join();
  }

  private static Socket greeted(Station server, int number) throws IOException {
    Socket socket = new Socket(server.address().host(), server.address().port());
    socket
        .getOutputStream()
        .write(Wire.toBytes(new Hello("one", new Address("sender", number), "")::write));
    return socket;
  }

  private static byte[] inPieces(Note note) {
    Buffer message = new Buffer(Wire.toBytes(out -> Messages.put(out, note)));
    Buffer frames = new Buffer(0);
    while (message.readableBytes() > Outbox.PIECE_BYTES) {
      frames
          .writeInt(Frame.PIECE.header(Outbox.PIECE_BYTES))
          .writeBytes(message, Outbox.PIECE_BYTES);
    }
    int rest = message.readableBytes();
    return frames.writeInt(Frame.LAST_PIECE.header(rest)).writeBytes(message, rest).toArray();
  }
}
