package dev.leasehold.internal.socket;

import dev.leasehold.internal.wire.Buffer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * One end's turn in a TLS handshake: it reads what the other end has sent, and makes the answer. It
 * runs on a {@linkplain Workers worker} as a whole, since a native engine delegates none of its
 * heavy steps. So it shares no buffer with the connection.
 */
final class Handshake {
  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  final Buffer unread;
  final Buffer answer = new Buffer(0);

  /** What came behind the handshake's last record, if the engine has read that far. */
  final Buffer plain = new Buffer(0);

  boolean finished;
  @Nullable Throwable failure;

  private final SSLEngine engine;
  private ByteBuffer room = NOTHING;

  Handshake(SSLEngine engine, byte[] received) {
    this.engine = engine;
    unread = new Buffer(received);
  }

  void takeTurn(boolean isFirst) {
    try {
      if (isFirst) {
        engine.beginHandshake();
      }
      boolean more = true;
      while (more) {
        more = step();
      }
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
      addAlert();
    }
  }

  private boolean step() throws IOException {
    switch (engine.getHandshakeStatus()) {
      case NEED_TASK -> runTasks();
      case NEED_WRAP -> {
        return wrap();
      }
      case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
        return unread.isReadable() && unwrap();
      }
      case FINISHED, NOT_HANDSHAKING -> {
        finished = true;
        // A native engine may still hold the last records that it has made.
        return wrap();
      }
    }
    return true;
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

  private boolean wrap() throws IOException {
    SSLEngineResult result = engine.wrap(NOTHING, room());
    answer.writeBytes(room.array(), 0, result.bytesProduced());
    return goesOn(result) && (result.bytesProduced() > 0 || !finished);
  }

  private boolean unwrap() throws IOException {
    SSLEngineResult result = engine.unwrap(Tls.readable(unread), room());
    unread.skipBytes(result.bytesConsumed());
    plain.writeBytes(room.array(), 0, result.bytesProduced());
    return goesOn(result);
  }

  private boolean goesOn(SSLEngineResult result) throws IOException {
    return switch (result.getStatus()) {
      case OK -> true;
      case BUFFER_UNDERFLOW -> false;
      case BUFFER_OVERFLOW -> enlarge();
      case CLOSED -> throw new EOFException();
    };
  }

  /** A native engine wants room for a whole flight, however many records that has. */
  private boolean enlarge() throws SSLException {
    if (room.capacity() > Tls.MOST_HANDSHAKE_BYTES) {
      throw new SSLException("a TLS record of more than " + room.capacity() + " bytes");
    }
    room = ByteBuffer.allocate(2 * room.capacity());
    return true;
  }

  private ByteBuffer room() {
    if (room.capacity() == 0) {
      room = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    }
    return room.clear();
  }

  /** Tells the other end why the handshake failed, so that its log can name the cause too. */
  private void addAlert() {
    try {
      var unused = wrap();
    } catch (IOException | RuntimeException e) {
      // The engine says that it is closed, or throws the same failure again.
      Tls.LOG.trace("The TLS engine has ended", e);
    }
  }
}
