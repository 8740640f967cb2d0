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
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Passes one connection's bytes through the JDK's TLS engine. Both ends show a certificate. */
final class Tls {
  private static final Logger LOG = Logs.of(Tls.class);

  /** The kinds of TLS record, one of which is the first byte that the other end sends. */
  private static final int FIRST_KIND = 20;

  private static final int LAST_KIND = 23;

  /** Far more than a handshake needs, so that a stranger cannot fill the heap during one. */
  private static final int MOST_HANDSHAKE_BYTES = 256 << 10;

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

  /** Whether a worker has the engine, for a heavy step of the handshake. */
  private boolean computing;

  /** How many such steps have begun. The first is the dialler's, which makes its keys. */
  private int stage;

  private interface Step {
    void run() throws SSLException;
  }

  Tls(
      SSLContext context,
      boolean dialled,
      Connection connection,
      Poller poller,
      Connection.Listener listener) {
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

  void begin() throws SSLException {
    if (engine.getUseClientMode()) {
      compute(engine::beginHandshake);
    } else {
      stage++;
      engine.beginHandshake();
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
    advance();
  }

  /** Lets go of the room that its buffers have to spare. */
  void trim() {
    encrypted = buffers.trim(encrypted);
    decrypted = buffers.trim(decrypted);
  }

  /** Does what the engine asks for, until it needs more bytes or a worker. */
  void advance() throws IOException {
    try {
      boolean more = true;
      while (more && !computing && !connection.isClosed()) {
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

  private boolean step() throws IOException {
    switch (engine.getHandshakeStatus()) {
      case NEED_TASK -> compute(this::runTasks);
      case NEED_WRAP -> wrap(ByteBuffer.allocate(0));
      case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
        return unwrap();
      }
      case FINISHED, NOT_HANDSHAKING -> {
        if (established) {
          return unwrap();
        }
        refuseIfResumed();
        established = true;
        listener.opened();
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

  private void compute(Step step) {
    computing = true;
    Workers.shakeHands(
        stage++,
        () -> {
          try {
            if (!connection.isClosed()) {
              step.run();
              poller.execute(this::resume);
            }
          } catch (SSLException | RuntimeException | Error e) {
            poller.execute(() -> listener.failed(e));
          }
        });
  }

  /** The engine keeps a task's failure, and throws it at the next step. */
  private void runTasks() {
    for (Runnable task = engine.getDelegatedTask();
        task != null;
        task = engine.getDelegatedTask()) {
      task.run();
    }
    SSLSession session = engine.getHandshakeSession();
    if (session != null && !engine.getUseClientMode()) {
      // The other end then gets no ticket with which to resume it.
      session.invalidate();
    }
  }

  private void resume() {
    computing = false;
    computedNanos = Clock.SYSTEM.nanos();
    try {
      advance();
    } catch (IOException | RuntimeException | Error e) {
      listener.failed(e);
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
    SSLEngineResult result = engine.unwrap(readable(in), room(out));
    out.writerIndex(out.writerIndex() + result.bytesProduced());
    encrypted = buffers.keepRest(in.skipBytes(result.bytesConsumed()));
    return switch (result.getStatus()) {
      case OK -> true;
      case BUFFER_UNDERFLOW -> false;
      case BUFFER_OVERFLOW -> enlarge();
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
    ByteBuffer record = buffers.record(recordBytes);
    SSLEngineResult result = engine.wrap(in, record);
    if (result.bytesProduced() > 0) {
      connection.addRaw(
          buffers.take().writeBytes(record.array(), record.arrayOffset(), record.position()));
    } else if (result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW) {
      enlarge();
    } else if (result.getStatus() == SSLEngineResult.Status.CLOSED || in.hasRemaining()) {
      throw new SSLException("the TLS engine takes no more: " + result);
    }
  }

  /** Tells the other end why the handshake failed, so that its log can name the cause too. */
  private void sendAlert() {
    try {
      wrap(ByteBuffer.allocate(0));
      connection.flush();
    } catch (SSLException e) {
      // The engine may throw the same failure again, and then has no alert to send.
      LOG.debug("No alert was sent", e);
    }
  }

  private static ByteBuffer readable(Buffer bytes) {
    return ByteBuffer.wrap(bytes.array(), bytes.readerIndex(), bytes.readableBytes());
  }

  private ByteBuffer room(Buffer bytes) {
    int at = bytes.extend(recordBytes);
    return ByteBuffer.wrap(bytes.writerIndex(at).array(), at, recordBytes);
  }
}
