package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.socket.Buffers;
import dev.leasehold.internal.socket.Connection;
import dev.leasehold.internal.socket.Poller;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.SocketChannel;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One connection: its hello, its frames, and the watch on whether it is idle or dead. */
final class Link implements Connection.Listener, FrameReader.Listener, Intake.Source {
  /** With only one, a busy node's large commit would take a turn for each, and grow meanwhile. */
  private static final int PIECES_IN_A_TURN = 8;

  // Times are counted in sweeps, so that a pause of this process is not blamed on the other end.
  private static final int HELLO_SWEEPS = 5;

  /**
   * A large fleet would otherwise shake hands without end. Some networks forget after 4 minutes.
   */
  private static final int IDLE_SWEEPS = 180;

  /** Whom this end dialled, or null if it accepted the connection. */
  final @Nullable Address dialled;

  /** The follower through which this end dialled, if it is a {@link Detour}. */
  final @Nullable Address via;

  final Connection connection;

  private final LinkTable linkTable;
  private final SocketChannel channel;
  private final Buffers buffers;
  private final FrameReader frames;
  private final Silence silence = new Silence();

  private @Nullable Hello hello;
  private Level level = Level.OLDEST;
  private @Nullable Address peer;
  private @Nullable Buffer large;
  private boolean midFrame;
  private boolean inLine;
  private boolean greeted;
  private boolean closed;
  private boolean retiring;
  private boolean otherRetired;
  private int idleSweeps;

  /** Who has last found the other end's certificates good, and when the first of those ends. */
  private @Nullable Authorities vouching;

  private Instant vouchedUntil = Instant.MIN;

  Link(
      LinkTable linkTable,
      Poller poller,
      SocketChannel channel,
      Message.Reader reader,
      @Nullable Address dialled,
      @Nullable Address via) {
    this.linkTable = linkTable;
    this.channel = channel;
    this.buffers = poller.buffers;
    this.connection = new Connection(poller, channel, this);
    this.frames = new FrameReader(reader, this);
    this.dialled = dialled;
    this.via = via;
    peer = dialled;
  }

  /** Returns the other end's hello, or null if the two have not accepted each other yet. */
  @Nullable Hello hello() {
    return hello;
  }

  Level level() {
    return level;
  }

  /** Returns the address that the actor knows the other end by, if it is known. */
  @Nullable Address peer() {
    return peer;
  }

  @Override
  public void opened() {
    if (dialled != null) {
      greet("");
    }
  }

  /** Closes an open link that the other end cannot be using yet, and returns whether it was one. */
  boolean abandon() {
    boolean unused = !greeted && !closed;
    if (unused) {
      close(null);
    }
    return unused;
  }

  private void greet(String refusal) {
    greeted = true;
    Buffer out = buffers.take();
    linkTable.hello(refusal).write(out);
    connection.add(out);
    connection.flush();
  }

  @Override
  public int room() {
    return linkTable.intake.room(this);
  }

  @Override
  public void received(Buffer in) {
    silence.heard();
    try {
      if (hello == null && !closed) {
        readHello(in);
      }
      boolean more = hello != null;
      while (more && !closed && in.isReadable()) {
        more = frames.read(in);
      }
      midFrame = in.isReadable();
      long heldBytes = (long) frames.pieceBytes() + in.readableBytes();
      if (heldBytes > Intake.FREE_BYTES && !closed) {
        inLine = true;
        linkTable.intake.hold(this, heldBytes);
      }
    } catch (RuntimeException e) {
      if (hello == null && dialled == null) {
        // The answer lets a dialler of another version, or one with TLS, name the cause.
        greet("the greeting was not understood");
      }
      failed(e);
    }
  }

  private void readHello(Buffer in) {
    Hello other = Hello.read(in);
    // A handshake that resumes a session has looked at no certificate.
    if (other == null || !checkCertificates(linkTable.authorities())) {
      return;
    }
    String refusal =
        via != null && !other.sender().equals(dialled)
            ? "that follower's leader is " + other.sender()
            : linkTable.refusal(other, dialled);
    if (dialled == null) {
      greet(refusal);
    }
    if (refusal.isEmpty()) {
      hello = other;
      Lobby.leave(channel);
      level = other.level();
      peer = dialled != null ? dialled : other.sender();
      idleSweeps = 0;
      linkTable.opened(this);
    } else {
      failed(new RefusedConnection(refusal));
    }
  }

  @Override
  public void message(Message message) {
    idleSweeps = 0;
    if (frames.pieceBytes() == 0) {
      leaveLine();
    }
    linkTable.deliver(Objects.requireNonNull(peer), message);
  }

  private void leaveLine() {
    if (inLine) {
      inLine = false;
      linkTable.intake.release(this);
    }
  }

  @Override
  public void resume() {
    connection.resume();
  }

  @Override
  public void keepWaiting() {
    // The other end's pings, and its answers to this end's, are among the bytes that are not read.
    silence.heard();
    idleSweeps = 0;
    pong();
  }

  @Override
  public void stalled() {
    failed(new IOException("the other end stalled in the middle of a message"));
  }

  /** An end that never reads must not make these pile up. */
  private void pong() {
    if (hello != null && connection.hasRoom()) {
      sendSignal(Frame.PONG);
    }
  }

  @Override
  public void signal(Frame kind) {
    switch (kind) {
      case PING -> pong();
      case RETIRE -> {
        otherRetired = true;
        retire();
      }
      case LEAVE -> failed(new IOException("the other end shut down"));
      default -> {}
    }
  }

  /**
   * Writes all the small messages, and some pieces of a large one if the socket has room. Returns
   * false if the other end has been silent for so long that another connection is worth a try.
   */
  boolean flush(Outbox outbox, long nowNanos) {
    Buffer small = outbox.takeFrames();
    if (small != null) {
      connection.add(small);
    }
    if (large == null && !outbox.isEmpty()) {
      large = outbox.takeLarge();
    }
    for (int left = PIECES_IN_A_TURN; left > 0 && large != null && connection.hasRoom(); left--) {
      addPiece(large, buffers.take());
      connection.flush();
    }
    idleSweeps = 0;
    Silence.Step step = silence.wrote(nowNanos);
    if (step == Silence.Step.PING) {
      connection.add(header(Frame.PING, 0));
    }
    connection.flush();
    return step != Silence.Step.TRY_ANOTHER;
  }

  private void addPiece(Buffer message, Buffer out) {
    int length = Math.min(message.readableBytes(), Outbox.PIECE_BYTES);
    boolean last = length == message.readableBytes();
    Frame kind = last ? Frame.LAST_PIECE : Frame.PIECE;
    connection.add(out.writeInt(kind.header(length)).writeBytes(message, length));
    if (last) {
      large = null;
    }
  }

  /** Writes the rest of a large message at once, since another link is taking over. */
  void finishMessage() {
    while (large != null) {
      // A buffer that had to grow would take twice the room.
      addPiece(large, new Buffer(Frame.HEADER_BYTES + Outbox.PIECE_BYTES));
    }
    connection.flush();
  }

  boolean isSilent(long nowNanos) {
    return silence.isInDoubt(nowNanos);
  }

  /** Whether messages may be sent on it. */
  boolean isUsable() {
    return hello != null && !closed && !retiring;
  }

  boolean midMessage() {
    return large != null;
  }

  /** Whether the socket is full, or a message is half-written or half-read. */
  boolean isBackedUp() {
    return !closed && (unsentBytes() > 0 || midFrame || frames.pieceBytes() > 0);
  }

  long unsentBytes() {
    return connection.unsentBytes() + (large == null ? 0 : large.readableBytes());
  }

  @Override
  public void drained() {
    linkTable.gotRoom(this);
    closeIfRetired();
  }

  private Buffer header(Frame kind, int length) {
    return buffers.take().writeInt(kind.header(length));
  }

  @Override
  public void whereabouts(Frame kind, Buffer body) {
    linkTable.whereabouts.received(this, kind, body);
  }

  /** Sends a small frame, unless the link is closing or the other end does not read. */
  void send(Frame kind, Consumer<Buffer> body) {
    if (isUsable() && connection.hasRoom()) {
      byte[] bytes = Wire.toBytes(body);
      connection.add(header(kind, bytes.length).writeBytes(bytes));
      connection.flush();
    }
  }

  InetAddress localAddress() {
    return channel.socket().getLocalAddress();
  }

  InetAddress remoteAddress() {
    return channel.socket().getInetAddress();
  }

  void sendSignal(Frame kind) {
    connection.add(header(kind, 0));
    connection.flush();
  }

  /** Closes without loss: each end says that it writes no more, and reads until the other does. */
  void retire() {
    if (!retiring) {
      retiring = true;
      idleSweeps = 0;
      linkTable.stopUsing(this);
      finishMessage();
      sendSignal(Frame.RETIRE);
    }
    closeIfRetired();
  }

  private void closeIfRetired() {
    if (retiring && otherRetired && connection.hasRoom()) {
      close(null);
    }
  }

  void sweep() {
    idleSweeps++;
    if (hello == null && idleSweeps > HELLO_SWEEPS) {
      failed(new IOException("no greeting came in time"));
    } else if (silence.sweep()) {
      // Left to TCP, a link that was cut would stay silent for minutes after the network healed.
      failed(new IOException("the other end has gone silent"));
    } else if (idleSweeps > IDLE_SWEEPS) {
      if (retiring) {
        failed(new IOException("the other end did not finish closing"));
      } else {
        retire();
      }
    }
  }

  /** Closes it if its handshake would fail now, since an authority or a certificate has gone. */
  void requireTrust(Authorities trusted) {
    boolean vouched = trusted.equals(vouching) && Instant.now().isBefore(vouchedUntil);
    if (hello != null && !closed && !vouched) {
      var unused = checkCertificates(trusted);
    }
  }

  /**
   * Returns false, having closed the link, if the other end's certificates are not good now.
   *
   * @param trusted null without TLS, or with a context of the application's own
   */
  private boolean checkCertificates(@Nullable Authorities trusted) {
    Instant now = Instant.now();
    try {
      List<X509Certificate> chain = connection.peerCertificates();
      if (!chain.isEmpty()) {
        chain.get(0).checkValidity();
      }
      if (trusted != null) {
        String objection = trusted.objection(chain, dialled != null);
        if (objection != null) {
          throw new CertificateException(objection);
        }
        vouching = trusted;
        vouchedUntil = trusted.nextEnd(chain, now);
      }
      return true;
    } catch (CertificateException | SSLException e) {
      failed(new SSLException("the other end is no longer trusted: " + Sockets.describe(e), e));
      return false;
    }
  }

  @Override
  public void failed(Throwable cause) {
    String hint = hello == null ? " before a greeting; do both ends use TLS, or neither?" : "";
    close(
        cause instanceof EOFException
            ? new IOException("the connection was closed" + hint)
            : cause);
  }

  private void close(@Nullable Throwable cause) {
    if (!closed) {
      closed = true;
      large = null;
      frames.clear();
      connection.close();
      leaveLine();
      linkTable.closed(this, cause);
    }
  }

  @Override
  public String toString() {
    return dialled == null
        ? "from " + connection
        : "to " + dialled + (via == null ? "" : " through " + via);
  }
}
