package dev.leasehold.postgres;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;

/** Sockets whose server can vanish without a word. The driver makes this class by name. */
public final class VanishingSockets extends SocketFactory {
  private static final AtomicInteger LOSSES = new AtomicInteger();

  /** From now on, present sockets time out. One with extra time does so only when it is closed. */
  static void loseServer() {
    LOSSES.incrementAndGet();
  }

  @Override
  public Socket createSocket() {
    int losses = LOSSES.get();
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    return new Socket() {
      @Override
      public InputStream getInputStream() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
          @Override
          public int read(byte[] bytes, int offset, int length) throws IOException {
            try {
              return in.read(bytes, offset, length);
            } finally {
              awaitEndIfLost();
            }
          }

          private void awaitEndIfLost() throws IOException {
            if (LOSSES.get() != losses) {
              if (getSoTimeout() > 1000 * Link.PATIENCE_SECONDS) {
                closed.join();
              }
              throw new SocketTimeoutException();
            }
          }
        };
      }

      @Override
      public synchronized void close() throws IOException {
        super.close();
        closed.complete(true);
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
