package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.socket.Dial;
import dev.leasehold.internal.socket.KnownHosts;
import dev.leasehold.internal.socket.Poller;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node able to find its peers when names fail it. It looks servers up before they are
 * needed. And it asks a server where a peer is that cannot be reached: a service's JVM may keep an
 * old address for 30 s, which a library cannot change, but a server's keeps it for one. The
 * network's own DNS may be as late, so a server also tells from where that peer has dialled it.
 */
final class Whereabouts {
  static final int MOST_FRAME_BYTES = 1024;

  private static final int MOST_NAME_LENGTH = 253;
  private static final int MOST_ADDRESSES = 8;
  private static final int MOST_QUESTIONS_AT_ONCE = 16;

  private final Poller poller;
  private final Collection<Link> openLinks;
  private final Consumer<String> onMoved;
  private final Set<Address> servers = new HashSet<>();

  /** Gives {@code onMoved} each host for which a server has named another address. */
  Whereabouts(Poller poller, Collection<Link> openLinks, Consumer<String> onMoved) {
    this.openLinks = openLinks;
    this.poller = poller;
    this.onMoved = onMoved;
  }

  void expect(Address server) {
    if (servers.add(server)) {
      lookUpIfUnknown(server);
    }
  }

  private static void lookUpIfUnknown(Address server) {
    if (isName(server.machine()) && KnownHosts.SHARED.of(server.machine()).isEmpty()) {
      var unused = KnownHosts.SHARED.lookUp(server.machine());
    }
  }

  private static boolean isName(String host) {
    return host.length() <= MOST_NAME_LENGTH && !Dial.isLiteral(host);
  }

  /** Does the work of one sweep. Each question goes to any server that is connected. */
  void sweep(Collection<Peer> peers, long nowNanos) {
    servers.forEach(Whereabouts::lookUpIfUnknown);
    List<String> lost =
        peers.stream()
            .filter(peer -> peer.address.port() != 0 && peer.isOutOfReach(nowNanos))
            .map(peer -> peer.address.machine())
            .filter(Whereabouts::isName)
            .distinct()
            .toList();
    if (lost.isEmpty()) {
      return;
    }
    List<Link> links =
        peers.stream()
            .filter(peer -> servers.contains(peer.address) && !peer.isOutOfReach(nowNanos))
            .map(peer -> peer.link)
            .filter(Objects::nonNull)
            .toList();
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int first = random.nextInt(lost.size());
    for (int i = 0; i < Math.min(lost.size(), MOST_QUESTIONS_AT_ONCE) && !links.isEmpty(); i++) {
      String host = lost.get((first + i) % lost.size());
      links.get(random.nextInt(links.size())).send(Frame.WHERE, out -> Wire.putString(out, host));
    }
  }

  void received(Link link, Frame kind, Buffer in) {
    String host = Wire.getString(in);
    if (!isName(host)) {
      throw new MalformedException("a " + kind + " frame without a host's name");
    } else if (kind == Frame.WHERE) {
      answer(link, host);
      return;
    }
    InetAddress sender = getAddress(in);
    List<InetAddress> found = Wire.getList(in, Whereabouts::getAddress);
    // Behind a proxy or a translation, the server's addresses are not meant for this process.
    if (sender.equals(link.remoteAddress()) && KnownHosts.SHARED.told(host, found)) {
      onMoved.accept(host);
    }
  }

  private void answer(Link link, String host) {
    var unused =
        KnownHosts.SHARED
            .lookUp(host)
            .thenAcceptAsync(
                found ->
                    link.send(
                        Frame.THERE,
                        out -> {
                          Wire.putString(out, host);
                          putAddress(out, link.localAddress());
                          Wire.putList(
                              out,
                              Stream.concat(sourcesOf(host, link), found.stream())
                                  .distinct()
                                  .limit(MOST_ADDRESSES)
                                  .toList(),
                              Whereabouts::putAddress);
                        }),
                poller);
  }

  /** A translation may hide the true one. The asker then goes on to the name's own addresses. */
  private Stream<InetAddress> sourcesOf(String host, Link asker) {
    return openLinks.stream()
        .filter(link -> link.dialled == null && link.isUsable() && isFrom(host, link.peer()))
        .map(Link::remoteAddress)
        .filter(source -> !source.isLoopbackAddress() || asker.remoteAddress().isLoopbackAddress());
  }

  private static boolean isFrom(String host, @Nullable Address peer) {
    return peer != null && peer.machine().equals(host);
  }

  private static void putAddress(Buffer out, InetAddress address) {
    Wire.putBytes(out, address.getAddress());
  }

  private static InetAddress getAddress(Buffer in) {
    try {
      return InetAddress.getByAddress(Wire.getBytes(in));
    } catch (UnknownHostException e) {
      throw new MalformedException("an IP address of the wrong length");
    }
  }
}
