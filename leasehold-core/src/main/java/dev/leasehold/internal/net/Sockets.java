package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.socket.Dial;
import dev.leasehold.internal.socket.KnownHosts;
import dev.leasehold.internal.socket.Poller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Opens a node's sockets, where its security allows: listening and dialling. */
final class Sockets {
  private static final Logger LOG = Logs.of(Node.class);
  private static final int BACKLOG = 4096;
  private static final int MOST_ACCEPTS_AT_ONCE = 16;
  private static final long ACCEPT_PAUSE_NANOS = 1000 * Timing.MILLISECOND_NANOS;
  private static final long CROWD_PAUSE_NANOS = 20 * Timing.MILLISECOND_NANOS;
  private static final String NEEDS_SECURITY =
      " is not a loopback address, so it needs TLS, or plaintext asked for by name";

  private final NodeSettings settings;
  private final Poller poller;
  private final Lobby lobby;
  private @Nullable SelectionKey listener;
  private SharedPort.Taker accepted = (channel, read) -> Poller.close(channel);
  private final Map<Address, Consumer<SocketChannel>> guests = new ConcurrentHashMap<>();
  private long certificateNanos;
  private @Nullable Authorities authorities;

  Sockets(NodeSettings settings, Poller poller) {
    this.settings = settings;
    this.poller = poller;
    this.lobby = new Lobby(poller);
    var unused = context(); // It throws if the certificate is only a web server's.
  }

  /** Binds, and returns the address that others dial. */
  Address listen(Address listen) {
    InetSocketAddress local = new InetSocketAddress(listen.machine(), listen.port());
    if (local.isUnresolved()) {
      throw new IllegalArgumentException("Cannot listen on " + listen + ": the host is unknown");
    }
    if (!settings.security.allows(local.getAddress())) {
      throw new IllegalArgumentException(listen + NEEDS_SECURITY);
    }
    Address advertised = settings.advertised;
    if (advertised == null && local.getAddress().isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "Others cannot dial " + listen + ", so set the address to advertise as well");
    }
    if (!listen.name().isEmpty()) {
      joinSharedPort(listen, channel -> accepted.take(channel, new byte[0]));
      startRelay(listen);
      return advertised == null ? listen : advertised;
    }
    int port;
    try {
      ServerSocketChannel channel = ServerSocketChannel.open();
      listener =
          poller.register(channel, SelectionKey.OP_ACCEPT, operations -> accept(channel, listen));
      port = channel.bind(local, BACKLOG).socket().getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot listen on " + listen + ": " + describe(e), e);
    }
    startRelay(listen);
    return advertised == null
        ? new Address(listen.host(), port)
        : new Address(advertised.host(), advertised.port() == 0 ? port : advertised.port());
  }

  private void startRelay(Address listen) {
    if (settings.relayTarget != null) {
      joinSharedPort(Relay.at(listen), new Relay(poller, this, settings.relayTarget)::take);
    }
  }

  private void joinSharedPort(Address named, Consumer<SocketChannel> taker) {
    Consumer<SocketChannel> guest = channel -> poller.execute(() -> taker.accept(channel));
    SharedPort.join(named, guest);
    guests.put(named, guest);
  }

  void onAccept(SharedPort.Taker taker) {
    accepted = taker;
  }

  private void accept(ServerSocketChannel server, Address listen) {
    try {
      for (int i = 0; i < MOST_ACCEPTS_AT_ONCE; i++) {
        if (!lobby.makeRoom()) {
          pauseAccepting(CROWD_PAUSE_NANOS);
          return;
        }
        SocketChannel channel = server.accept();
        if (channel == null) {
          return;
        }
        lobby.enter(channel, speaking -> pass(speaking, listen));
      }
    } catch (IOException e) {
      // With no file descriptor left, the port stays ready and the thread would spin.
      LOG.warn("Node {} cannot accept connections: {}", settings.name, describe(e));
      pauseAccepting(ACCEPT_PAUSE_NANOS);
    }
  }

  private void pass(SocketChannel channel, Address listen) {
    if (settings.sharesPort) {
      SharedPort.sort(poller, listen, channel, accepted);
    } else {
      accepted.take(channel, new byte[0]);
    }
  }

  private void pauseAccepting(long nanos) {
    watchPort(0);
    poller.after(nanos, () -> watchPort(SelectionKey.OP_ACCEPT));
  }

  private void watchPort(int operations) {
    if (listener != null && listener.isValid()) {
      listener.interestOps(operations);
    }
  }

  /** Returns the TLS context for a new connection, if TLS is on. */
  Optional<SSLContext> context() {
    Optional<SSLContext> context = settings.security.sslContext();
    authorities = context.map(Authorities::of).orElse(null);
    return context;
  }

  /**
   * Returns whom the TLS files trust, if there are any. It has them looked at now and then, so that
   * a change is taken up, and a certificate's end is warned of, even if nobody connects.
   */
  @Nullable Authorities authorities(long nowNanos) {
    if (nowNanos >= certificateNanos) {
      certificateNanos = nowNanos + TimeUnit.MINUTES.toNanos(1);
      var unused = context();
    }
    return authorities;
  }

  /** Any thread may call. */
  void leaveSharedPort() {
    guests.forEach(SharedPort::leave);
  }

  void stopListening() {
    leaveSharedPort();
    if (listener != null) {
      Poller.close(listener.channel());
    }
  }

  /**
   * Dials after a pause.
   *
   * @param failures how many dials have failed, each of which moves on to another of a name's
   *     addresses, since one may accept connections and be of no use
   */
  DialProgress dial(Address to, long pauseNanos, int failures, Dial.Outcome outcome) {
    DialProgress progress = new DialProgress();
    poller.after(
        Math.max(0, pauseNanos),
        () -> {
          if (to.port() == 0) {
            outcome.failed(new IOException("it does not listen, and its connection is gone"));
          } else {
            findAndConnect(to, failures, outcome, progress);
          }
        });
    return progress;
  }

  /** A known address is dialled at once. Only after it has failed is a look-up worth a wait. */
  private void findAndConnect(
      Address to, int failures, Dial.Outcome outcome, DialProgress progress) {
    CompletableFuture<List<InetAddress>> fresh = KnownHosts.SHARED.lookUp(to.machine());
    List<InetAddress> known = KnownHosts.SHARED.of(to.machine());
    CompletableFuture<List<InetAddress>> addresses =
        failures == 0 && !known.isEmpty() ? CompletableFuture.completedFuture(known) : fresh;
    progress.lookUp = addresses;
    var unused =
        addresses
            .thenAcceptAsync(found -> connect(to, found, failures, outcome, progress), poller)
            .exceptionallyAsync(
                failure -> {
                  outcome.failed(failure);
                  return null;
                },
                poller);
  }

  private void connect(
      Address to,
      List<InetAddress> found,
      int failures,
      Dial.Outcome outcome,
      DialProgress progress) {
    List<InetSocketAddress> allowed = new ArrayList<>();
    for (InetAddress address : found) {
      if (settings.security.allows(address)) {
        allowed.add(new InetSocketAddress(address, to.port()));
      }
    }
    if (found.isEmpty()) {
      outcome.failed(new UnknownHostException("the host is unknown"));
    } else if (allowed.isEmpty()) {
      outcome.failed(new RefusedConnection(to + NEEDS_SECURITY));
    } else {
      Collections.rotate(allowed, -failures);
      progress.connecting =
          Dial.start(
              poller,
              allowed,
              to.name().isEmpty() ? outcome : SharedPort.introducing(to.name(), outcome));
    }
  }

  static String describe(Throwable cause) {
    return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
  }
}
