package dev.leasehold.internal.socket;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.wire.Buffer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Passes one connection's bytes through a TLS engine. Both ends show a certificate. */
final class Tls {
  static final Logger LOG = Logs.of(Tls.class);

  /** The kinds of TLS record, one of which is the first byte that the other end sends. */
  private static final int FIRST_KIND = 20;

  private static final int LAST_KIND = 23;

  /** Far more than a handshake needs, so that a stranger cannot fill the heap during one. */
  static final int MOST_HANDSHAKE_BYTES = 256 << 10;

  /**
   * How much one end may send under its key, by RFC 8446, section 5.5, with a margin. Conscrypt
   * never changes the key, so the connection ends then, and its next one has new keys.
   */
  static final long MOST_BYTES_PER_KEY = 256L << 30;

  /** Some providers date a session in whole seconds. */
  private static final long DATE_SLACK_MILLIS = 2000;

  private final long beganMillis = Clock.SYSTEM.wallMillis();
  private final SSLEngine engine;
  private final Connection connection;
  private final Poller poller;
  private final Buffers buffers;
  private final Connection.Listener listener;
  private @Nullable Buffer encrypted;
  private @Nullable Buffer decrypted;
  private int recordBytes;
  private long computedNanos = Long.MIN_VALUE;
  private boolean heard;
  private boolean established;

  /** Whether a worker has the engine, for a turn of the {@link Handshake}. */
  private boolean computing;

  private int turns;
  private long bytesLeftForKey;

  Tls(
      SSLContext context,
      boolean dialled,
      Connection connection,
      Poller poller,
      Connection.Listener listener,
      long bytesPerKey) {
    bytesLeftForKey = bytesPerKey;
    this.connection = connection;
    this.poller = poller;
    this.buffers = poller.buffers;
    this.listener = listener;
    engine = context.createSSLEngine();
    engine.setUseClientMode(dialled);
    engine.setNeedClientAuth(true);
    engine.setEnabledProtocols(new String[] {"TLSv1.3"});
    recordBytes = engine.getSession().getPacketBufferSize();
  }

  void begin() {
    if (engine.getUseClientMode()) {
      shakeHands();
    }
  }

  long ownStepNanos(long nowNanos) {
    return computing ? nowNanos : computedNanos;
  }

  List<X509Certificate> peerCertificates() throws SSLPeerUnverifiedException {
    return Arrays.stream(engine.getSession().getPeerCertificates())
        .map(X509Certificate.class::cast)
        .toList();
  }

  /** Takes over a buffer of bytes from the socket. */
  void received(Buffer in) throws IOException {
    if (!heard && in.isReadable()) {
      heard = true;
      int kind = in.nioBuffer().get();
      if (kind < FIRST_KIND || kind > LAST_KIND) {
        throw new SSLException("this process uses TLS, and the other end does not");
      }
    }
    if (encrypted == null) {
      encrypted = in;
    } else {
      encrypted.writeBytes(in, in.readableBytes());
      buffers.give(in);
    }
    if (computing && encrypted.readableBytes() > MOST_HANDSHAKE_BYTES) {
      throw new SSLException("the other end sent too much during the handshake");
    }
    if (established) {
      advance();
    } else if (!computing && encrypted.isReadable()) {
      shakeHands();
    }
  }

  /** Lets go of the room that its buffers have to spare. */
  void trim() {
    encrypted = buffers.trim(encrypted);
    decrypted = buffers.trim(decrypted);
  }

  /** Does what the engine asks for, until it needs more bytes. */
  private void advance() throws IOException {
    try {
      boolean more = true;
      while (more && !connection.isClosed()) {
        more = step();
      }
    } catch (SSLException e) {
      sendAlert();
      throw e;
    }
    connection.flush();
    Buffer plain = decrypted;
    if (plain != null) {
      listener.received(plain);
      decrypted = buffers.keepRest(plain);
    }
  }

  /** After the handshake the engine still answers an update of the keys. */
  private boolean step() throws IOException {
    switch (engine.getHandshakeStatus()) {
      case NEED_TASK -> engine.getDelegatedTask().run();
      case NEED_WRAP -> wrap(ByteBuffer.allocate(0));
      case NEED_UNWRAP, NEED_UNWRAP_AGAIN, FINISHED, NOT_HANDSHAKING -> {
        return unwrap();
      }
    }
    return true;
  }

  /**
   * No certificate is checked in a resumed handshake. This end gives out no tickets, but the
   * application may use the same context for a server that does.
   */
  private void refuseIfResumed() throws SSLException {
    if (!engine.getUseClientMode()
        && engine.getSession().getCreationTime() < beganMillis - DATE_SLACK_MILLIS) {
      throw new SSLException("the other end has resumed an earlier TLS session");
    }
  }

  private void shakeHands() {
    Handshake turn = new Handshake(engine, encrypted == null ? new byte[0] : encrypted.toArray());
    encrypted = null;
    computing = true;
    boolean isFirst = turns++ == 0;
    Workers.shakeHands(
        (isFirst ? 0 : 2) + (engine.getUseClientMode() ? 0 : 1),
        () -> {
          if (!connection.isClosed()) {
            turn.takeTurn(isFirst);
          }
          poller.execute(() -> resume(turn));
        });
  }

  private void resume(Handshake turn) {
    computing = false;
    computedNanos = Clock.SYSTEM.nanos();
    if (connection.isClosed()) {
      close();
      return;
    }
    try {
      if (turn.answer.isReadable()) {
        connection.addRaw(turn.answer);
        connection.flush();
      }
      if (turn.failure != null) {
        listener.failed(turn.failure);
      } else {
        goOnAfter(turn);
      }
    } catch (IOException | RuntimeException | Error e) {
      listener.failed(e);
    }
  }

  private void goOnAfter(Handshake turn) throws IOException {
    Buffer newer = encrypted;
    if (newer != null) {
      turn.unread.writeBytes(newer, newer.readableBytes());
      buffers.give(newer);
    }
    encrypted = turn.unread.isReadable() ? turn.unread : null;
    if (connection.isClosed()) {
      return;
    } else if (turn.finished) {
      refuseIfResumed();
      established = true;
      decrypted = turn.plain.isReadable() ? turn.plain : null;
      listener.opened();
      advance();
    } else if (newer != null) {
      shakeHands();
    }
  }

  /** Frees what a native engine holds, which would else wait for the garbage collector. */
  void close() {
    if (computing) {
      return;
    }
    try {
      engine.closeOutbound();
      engine.wrap(ByteBuffer.allocate(0), buffers.record(recordBytes));
      engine.closeInbound();
    } catch (SSLException | RuntimeException e) {
      // The JDK's engine objects that the other end has not said goodbye.
      LOG.trace("The TLS engine has ended", e);
    }
  }

  /** Reads one record, and returns whether there was a whole one. */
  private boolean unwrap() throws IOException {
    Buffer in = encrypted;
    if (in == null) {
      return false;
    }
    Buffer out = decrypted != null ? decrypted : buffers.take();
    decrypted = out;
    // A record shrinks when it is decrypted, so a small one need not make the buffer grow.
    int roomBytes = Math.min(recordBytes, in.readableBytes());
    SSLEngineResult result = engine.unwrap(readable(in), room(out, roomBytes));
    out.writerIndex(out.writerIndex() + result.bytesProduced());
    encrypted = buffers.keepRest(in.skipBytes(result.bytesConsumed()));
    return switch (result.getStatus()) {
      case OK -> true;
      case BUFFER_UNDERFLOW -> false;
      // The JDK's engine asks for the room before it has the whole record.
      case BUFFER_OVERFLOW -> roomBytes == recordBytes && enlarge();
      case CLOSED -> throw new EOFException();
    };
  }

  /** The engine raises its limit for a peer that sends larger records than the standard's. */
  private boolean enlarge() throws SSLException {
    int wanted = engine.getSession().getPacketBufferSize();
    if (wanted <= recordBytes) {
      throw new SSLException("a TLS record of more than " + recordBytes + " bytes");
    }
    recordBytes = wanted;
    return true;
  }

  /** Takes over a buffer of plain bytes, and gives the connection their records. */
  void encrypt(Buffer plain) {
    try {
      for (ByteBuffer in = readable(plain); in.hasRemaining(); ) {
        wrap(in);
      }
      buffers.give(plain);
    } catch (SSLException | RuntimeException | Error e) {
      connection.close();
      poller.execute(() -> listener.failed(e));
    }
  }

  private void wrap(ByteBuffer in) throws SSLException {
    if (bytesLeftForKey <= 0) {
      throw new SSLException("its TLS key has been used enough, and a new connection gets another");
    }
    ByteBuffer record = buffers.record(recordBytes);
    SSLEngineResult result = engine.wrap(in, record);
    bytesLeftForKey -= result.bytesProduced();
    if (result.bytesProduced() > 0) {
      connection.addRaw(
          buffers.take().writeBytes(record.array(), record.arrayOffset(), record.position()));
    } else if (result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW) {
      enlarge();
    } else if (result.getStatus() == SSLEngineResult.Status.CLOSED || in.hasRemaining()) {
      throw new SSLException("the TLS engine takes no more: " + result);
    }
  }

  /** Tells the other end why the connection failed, so that its log can name the cause too. */
  private void sendAlert() {
    try {
      wrap(ByteBuffer.allocate(0));
      connection.flush();
    } catch (SSLException e) {
      // The engine may throw the same failure again, and then has no alert to send.
      LOG.debug("No alert was sent", e);
    }
  }

  static ByteBuffer readable(Buffer bytes) {
    return ByteBuffer.wrap(bytes.array(), bytes.readerIndex(), bytes.readableBytes());
  }

  private static ByteBuffer room(Buffer bytes, int length) {
    int at = bytes.extend(length);
    return ByteBuffer.wrap(bytes.writerIndex(at).array(), at, length);
  }
}
