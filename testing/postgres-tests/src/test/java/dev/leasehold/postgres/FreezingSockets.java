package dev.leasehold.postgres;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.SocketFactory;

/**
 * Pauses a member at the worst moment: the server has all of a batch, but not the Sync message that
 * ends a transaction, and nobody reads its answer. The driver makes this class by name.
 */
public final class FreezingSockets extends SocketFactory {
  private static final int SYNC_BYTES = 5;

  static final Semaphore FROZEN = new Semaphore(0);
  static final Semaphore THAW = new Semaphore(0);

  /** The next statement that holds this text freezes. */
  static final AtomicReference<String> TRIGGER = new AtomicReference<>();

  /** Runs once, before the first byte of the next commit is sent. */
  static final AtomicReference<Runnable> BEFORE_COMMIT = new AtomicReference<>();

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public OutputStream getOutputStream() throws IOException {
        return new FilterOutputStream(super.getOutputStream()) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            if (BEFORE_COMMIT.get() != null
                && new String(bytes, offset, length, StandardCharsets.ISO_8859_1)
                    .contains(".commit")) {
              BEFORE_COMMIT.getAndSet(null).run();
            }
            String text = TRIGGER.get();
            int held = 0;
            if (text != null
                && new String(bytes, offset, length, StandardCharsets.ISO_8859_1).contains(text)) {
              TRIGGER.set(null);
              held = SYNC_BYTES;
            }
            out.write(bytes, offset, length - held);
            if (held > 0) {
              FROZEN.release();
              THAW.acquireUninterruptibly();
              out.write(bytes, offset + length - held, held);
            }
          }
        };
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }
}
