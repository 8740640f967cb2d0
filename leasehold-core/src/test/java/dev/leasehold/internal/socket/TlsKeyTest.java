package dev.leasehold.internal.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.wire.Buffer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TlsKeyTest {
  private static final int LIMIT = 100_000;

  @Test
  void aConnectionEndsOnceItsKeyHasBeenUsedEnough(@TempDir Path folder) throws Exception {
    Optional<SSLContext> context = Optional.of(contextIn(folder));
    Poller poller = new Poller(() -> {});
    End sender = new End();
    End receiver = new End();
    try (ServerSocketChannel port =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel dialled = SocketChannel.open(port.getLocalAddress());
        SocketChannel accepted = port.accept()) {
      Connection sending = new Connection(poller, dialled, sender);
      sending.start(context, true, LIMIT);
      new Connection(poller, accepted, receiver).start(context, false);
      while (receiver.failure == null && receiver.bytes < 2 * LIMIT) {
        if (sender.isOpen && !sending.isClosed()) {
          sending.add(new Buffer(1000).writeBytes(new byte[1000]));
          sending.flush();
        }
        poller.await(1);
        poller.handle(Clock.SYSTEM.nanos());
      }
    } finally {
      poller.close();
    }
    assertThat(receiver.bytes).isLessThanOrEqualTo(LIMIT);
    assertThat(sender.failure).hasMessageContaining("used enough");
  }

  private static SSLContext contextIn(Path folder) throws Exception {
    Path file = folder.resolve("keys.p12");
    List<String> keytool =
        new ArrayList<>(
            List.of(System.getProperty("java.home") + "/bin/keytool", "-keystore", "" + file));
    keytool.addAll(List.of("-genkeypair -keyalg EC -storepass secret -dname CN=test".split(" ")));
    assertThat(new ProcessBuilder(keytool).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), "secret".toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, "secret".toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }

  private static final class End implements Connection.Listener {
    boolean isOpen;
    int bytes;
    Throwable failure;

    @Override
    public void opened() {
      isOpen = true;
    }

    @Override
    public int room() {
      return Integer.MAX_VALUE;
    }

    @Override
    public void received(Buffer in) {
      bytes += in.readableBytes();
      in.skipBytes(in.readableBytes());
    }

    @Override
    public void drained() {}

    @Override
    public void failed(Throwable cause) {
      failure = cause;
    }
  }
}
