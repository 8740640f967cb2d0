package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.net.ProblemMessages.AskProblems;
import dev.leasehold.internal.net.ProblemMessages.Problems;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.socket.Dial;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Release;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** A node's peers and connections: which link each message takes, and when one is dialled. */
final class LinkTable {
  /** Once this much waits for one peer, further messages to it are dropped. */
  static final int MAX_UNSENT_BYTES = 32 << 20;

  /** While no more than this waits for all peers together, none is short of room. */
  private static final int PLENTY_BYTES = MAX_UNSENT_BYTES / 2;

  /** Once this much waits for all peers together, each may have little. At twice this, nothing. */
  private static final long SHORT_OF_BUFFERS_BYTES =
      Math.max(PLENTY_BYTES, Runtime.getRuntime().maxMemory() / 8);

  /** More than a dial has to connect and its link has to greet, together. */
  static final int DIAL_SWEEPS = 12;

  /** A sound dial takes two turns to begin, and each of them may have a sweep. */
  private static final int IDLE_DIAL_SWEEPS = 2;

  private static final Logger LOG = Logs.of(Node.class);
  private static final long FIRST_REDIAL_NANOS = 25 * Timing.MILLISECOND_NANOS;
  private static final int MOST_DOUBLINGS = 3;
  private static final long FORGET_FAILURE_NANOS = 1000 * Timing.MILLISECOND_NANOS;
  private static final long REPLACE_GAP_NANOS = 3000 * Timing.MILLISECOND_NANOS;
  private static final int RECOUNT_BYTES = 1 << 20;
  private static final long WARNING_GAP_NANOS = 10_000 * Timing.MILLISECOND_NANOS;

  private final NodeSettings settings;
  private final Address self;
  private final ActorLoop loop;
  private final Sockets sockets;
  private final Map<Address, Peer> peers = new HashMap<>();
  private final Set<Link> links = new LinkedHashSet<>();
  private final ArrayDeque<Peer> toFlush = new ArrayDeque<>();

  /** What was unsent when last counted, and all that has been sent since. */
  private long bufferBytes;

  private long sweepNanos;
  private long nextWarningNanos;
  private boolean leaving;

  final Intake intake;
  final Whereabouts whereabouts;
  final Set<Address> aliases;
  volatile String clusterId;
  volatile Level leastLevel = Level.V0_3;
  volatile @Nullable String lastProblem;

  /** A sentence for each detour that was in use at the last sweep. */
  volatile List<String> detours = List.of();

  LinkTable(NodeSettings settings, Address self, ActorLoop loop, Sockets sockets) {
    this.settings = settings;
    this.self = self;
    this.loop = loop;
    this.sockets = sockets;
    this.intake = new Intake(settings.halfReadBytes);
    this.whereabouts = new Whereabouts(loop.poller, links, this::moved);
    this.aliases = new HashSet<>(settings.aliases);
    this.clusterId = settings.clusterId;
    sockets.onAccept((channel, read) -> adopt(channel, null, null, read));
  }

  void send(Address to, Message message) {
    if (!LinkFilter.passes(to, true)) {
      return;
    }
    Peer peer = peer(to);
    if (bufferBytes > PLENTY_BYTES && isFull(peer)) {
      reportLoss(peer);
    } else {
      try {
        bufferBytes += peer.outbox.add(message, peer.link == null ? null : peer.link.level());
        flushSoon(peer);
      } catch (Outbox.TooLarge e) {
        // It counts as lost, so its request times out, and the process serves all others.
        LOG.error("Dropping a message to {}, which is a bug of Leasehold", to, e);
      }
    }
  }

  /**
   * A bound for each peer is not enough: a server has a thousand, and one turn may answer them all.
   */
  private boolean isFull(Peer peer) {
    return bufferBytes > 2 * SHORT_OF_BUFFERS_BYTES
        || peer.unsentBytes()
            >= (bufferBytes > SHORT_OF_BUFFERS_BYTES ? Outbox.PIECE_BYTES : MAX_UNSENT_BYTES);
  }

  private Peer peer(Address address) {
    Peer peer = peers.get(address);
    if (peer == null) {
      peer = new Peer(address, new Outbox(loop.poller.buffers));
      peers.put(address, peer);
    }
    return peer;
  }

  private void flushSoon(Peer peer) {
    if (!peer.toFlush) {
      peer.toFlush = true;
      toFlush.add(peer);
    }
  }

  /** Writes what the turn sent, and returns the time by which it must be called again. */
  long flush(long now) {
    for (int left = toFlush.size(); left > 0; left--) {
      Peer peer = toFlush.remove();
      peer.toFlush = false;
      Link link = peer.link;
      if (link != null) {
        flush(peer, link, now);
      } else if (!peer.dialling && !peer.outbox.isEmpty()) {
        dial(peer);
      }
    }
    if (bufferBytes > RECOUNT_BYTES) {
      bufferBytes = 0;
      for (Peer peer : peers.values()) {
        bufferBytes += peer.unsentBytes();
      }
    }
    if (now >= sweepNanos && !loop.isInline()) {
      sweepNanos = now + settings.sweepNanos;
      Authorities trusted = sockets.authorities(now);
      for (Link link : List.copyOf(links)) {
        link.sweep();
        if (trusted != null) {
          link.requireTrust(trusted);
        }
      }
      peers.values().forEach(this::forgetOverdueDial);
      whereabouts.sweep(peers.values(), now);
      peers.values().removeIf(peer -> unused(peer, now));
      detours =
          links.stream()
              .filter(link -> isDetourInUse(link, now))
              .map(LinkTable::describeDetour)
              .toList();
    }
    long lookNanos = intake.look(now);
    return !toFlush.isEmpty()
        ? now
        : links.isEmpty() && peers.isEmpty() ? Long.MAX_VALUE : Math.min(sweepNanos, lookNanos);
  }

  private void flush(Peer peer, Link link, long now) {
    if (peer.hasUnwritten() && (!link.flush(peer.outbox, now) || link.via != null)) {
      dialBeside(peer, now);
    }
    if (peer.hasUnwritten()) {
      if (link.connection.hasRoom()) {
        flushSoon(peer);
      }
    } else if (leaving) {
      link.sendSignal(Frame.LEAVE);
    }
  }

  /** Has a peer's messages take another link, or none. */
  private void use(Peer peer, @Nullable Link link, @Nullable Link spare) {
    peer.link = link;
    peer.spare = spare;
    if (link != null && !peer.outbox.fitTo(link.level())) {
      reportLoss(peer);
    }
    flushSoon(peer);
  }

  /** A silent link or a detour stays open, so nothing is lost if no better one can be had. */
  private void dialBeside(Peer peer, long now) {
    if (!peer.dialling && peer.address.port() != 0 && now >= peer.replaceNanos) {
      peer.replaceNanos = now + REPLACE_GAP_NANOS;
      dial(peer);
    }
  }

  private static boolean unused(Peer peer, long now) {
    return peer.link == null
        && !peer.dialling
        && !peer.detour.isOpening()
        && !peer.toFlush
        && now - peer.failedNanos > FORGET_FAILURE_NANOS;
  }

  private void dial(Peer peer) {
    peer.dialling = true;
    peer.dialSweeps = 0;
    peer.idleDialSweeps = 0;
    peer.dialProgress = null;
    peer.dialledNanos = Clock.SYSTEM.nanos();
    long pauseNanos =
        peer.recentFailures == 0
            ? 0
            : FIRST_REDIAL_NANOS << Math.min(peer.recentFailures - 1, MOST_DOUBLINGS);
    peer.dialProgress =
        sockets.dial(
            peer.address,
            peer.failedNanos + pauseNanos - Clock.SYSTEM.nanos(),
            peer.failures,
            new Dial.Outcome() {
              @Override
              public void connected(SocketChannel channel) {
                adopt(channel, peer.address, null, new byte[0]);
              }

              @Override
              public void failed(Throwable cause) {
                note("to " + peer.address, cause);
                peer.dialling = false;
                LinkTable.this.failed(peer);
              }
            });
  }

  /**
   * With a full heap a dial can end unreported, since the report needs memory too. It must not bar
   * the next one for good.
   */
  private void forgetOverdueDial(Peer peer) {
    if (!peer.dialling) {
      return;
    }
    peer.idleDialSweeps = peer.dialWaits() ? 0 : peer.idleDialSweeps + 1;
    if (++peer.dialSweeps > DIAL_SWEEPS || peer.idleDialSweeps > IDLE_DIAL_SWEEPS) {
      peer.dialling = false;
      flushSoon(peer);
    }
  }

  /** A dial of a host's old address may hang for seconds, so another goes beside it. */
  private void moved(String host) {
    for (Peer peer : peers.values()) {
      if (peer.address.machine().equals(host) && peer.isOutOfReach(Clock.SYSTEM.nanos())) {
        peer.failures = 0;
        dial(peer);
      }
    }
  }

  /** Dials a leader through a follower that has just named it, if it is out of reach. */
  void offerDetour(Address leader, Address follower) {
    Peer peer = peers.get(leader);
    long now = Clock.SYSTEM.nanos();
    if (peer == null || !peer.isOutOfReach(now) || !peer.detour.begin(follower, now)) {
      return;
    }
    sockets.dial(
        Relay.at(follower),
        0,
        0,
        new Dial.Outcome() {
          @Override
          public void connected(SocketChannel channel) {
            adopt(channel, leader, follower, new byte[0]);
          }

          @Override
          public void failed(Throwable cause) {
            peer.detour.ended(Clock.SYSTEM.nanos());
          }
        });
  }

  private void adopt(
      SocketChannel channel, @Nullable Address dialled, @Nullable Address via, byte[] read) {
    Link link = new Link(this, loop.poller, channel, settings.reader, dialled, via);
    links.add(link);
    if (dialled != null && via == null) {
      peer(dialled).opening = link;
    }
    link.connection.unread(read);
    link.connection.start(sockets.context(), dialled != null);
  }

  @Nullable Authorities authorities() {
    return sockets.authorities(Clock.SYSTEM.nanos());
  }

  /** Returns the greeting on the connection that messages to a peer take, if there is one. */
  @Nullable Hello helloOf(Address address) {
    Peer peer = peers.get(address);
    return peer == null || peer.link == null ? null : peer.link.hello();
  }

  boolean isBackedUp(Address address) {
    Peer peer = peers.get(address);
    return peer != null && peer.isBackedUp();
  }

  Hello hello(String refusal) {
    return new Hello(clusterId, self, refusal);
  }

  /** Returns why a connection must not be used, or an empty text if it may be. */
  String refusal(Hello other, @Nullable Address dialled) {
    String refusal = refusalOfSettings(other, dialled != null);
    return refusal.isEmpty()
            && dialled != null
            && !dialled.equals(other.sender())
            && !aliases.contains(dialled)
        ? "%s answered there. Unless the address is spelled otherwise at that end, it has moved and a DNS cache is late"
            .formatted(other.sender())
        : refusal;
  }

  private String refusalOfSettings(Hello other, boolean dialled) {
    String mine = clusterId;
    if (!other.refusal().isEmpty()) {
      return other.refusal();
    }
    if (!other.level().has(settings.oldestLevel)) {
      return "release %s, at %s, cannot run beside %s; stop every member, gateway and server that is older than %s, and then start them all on the new release, as docs/upgrading.md says"
          .formatted(other.release(), other.sender(), Release.NAME, Release.OLDEST);
    }
    if (!other.level().has(leastLevel)) {
      return "the server at %s has been upgraded to %s, and cannot go back; run that or later at %s, not %s"
          .formatted(self, leastLevel, other.sender(), other.release());
    }
    if (mine.equals(Hello.NO_CLUSTER)) {
      return dialled ? "" : self + " has not joined a cluster yet";
    }
    if (other.clusterId().equals(Hello.NO_CLUSTER)) {
      return settings.admitsNewcomers ? "" : self + " is not a server that newcomers may call";
    }
    return mine.equals(other.clusterId())
        ? ""
        : dialled
            ? "the other end belongs to another cluster than " + mine
            : self + " belongs to cluster " + mine + ", and the caller to another";
  }

  /**
   * Closes what would be refused now that the cluster id, the least level or the aliases have
   * changed.
   */
  void dropStrangers() {
    for (Link link : List.copyOf(links)) {
      Hello hello = link.hello();
      String refusal = hello == null ? "" : refusal(hello, Objects.requireNonNull(link.peer()));
      if (!refusal.isEmpty()) {
        link.failed(new RefusedConnection(refusal));
      }
    }
  }

  void opened(Link link) {
    Peer peer = peer(Objects.requireNonNull(link.peer()));
    if (link.via != null) {
      detourOpened(peer, link);
      return;
    }
    boolean dialled = link.dialled != null;
    if (dialled) {
      peer.dialling = false;
      peer.opening = null;
    } else if (peer.opening != null && peer.opening.abandon()) {
      // The other end's dial came first, which spares both ends the rest of a TLS handshake.
      peer.dialling = false;
      peer.opening = null;
    }
    // The newest link is the one known to work: the other end may have lost the earlier one.
    Link earlier = peer.link;
    use(peer, link, earlier);
    if (earlier == null) {
      return;
    }
    earlier.finishMessage();
    if (peer.draining == null || !peer.draining.isBackedUp()) {
      peer.draining = earlier;
    }
    // Of two crossed dials, the end with the higher address closes its own. Two inbound links may
    // come from a peer that knows this node by two names, so the earlier is left to fall idle.
    boolean crossed = dialled != (earlier.dialled != null);
    if (crossed && self.toString().compareTo(peer.address.toString()) > 0) {
      (dialled ? link : earlier).retire();
    } else if (dialled && !crossed) {
      earlier.retire();
    }
  }

  private void detourOpened(Peer peer, Link detour) {
    long now = Clock.SYSTEM.nanos();
    peer.detour.ended(now);
    Link earlier = peer.link;
    if (earlier != null && !earlier.isSilent(now)) {
      // The leader was only slow.
      detour.retire();
      return;
    }
    LOG.warn("{}", describeDetour(detour));
    use(peer, detour, null);
    if (earlier != null) {
      earlier.retire();
    }
  }

  /** The direct way is tried only beside traffic, so an idle detour says nothing of it. */
  private boolean isDetourInUse(Link link, long now) {
    Peer peer = link.via == null ? null : peers.get(link.dialled);
    return peer != null && peer.link == link && now - peer.replaceNanos < REPLACE_GAP_NANOS;
  }

  private static String describeDetour(Link detour) {
    return detour.dialled
        + " does not answer directly, so it is called through "
        + detour.via
        + ".";
  }

  void deliver(Address from, Message message) {
    if (!LinkFilter.passes(from, false)) {
      return;
    }
    if (message instanceof AskProblems ask) {
      send(
          from,
          new Problems(ask.call(), settings.problems == null ? detours : settings.problems.get()));
    } else {
      loop.deliver(from, message);
    }
  }

  void gotRoom(Link link) {
    Peer peer = peers.get(link.peer());
    if (peer != null) {
      flushSoon(peer);
    }
  }

  void stopUsing(Link link) {
    Peer peer = peers.get(link.peer());
    if (peer != null && (peer.link == link || peer.spare == link)) {
      Link next = peer.link == link ? peer.spare : peer.link;
      use(peer, next != null ? next : newestLinkTo(peer), null);
    }
  }

  /**
   * When a cut heals, dials that the other end has given up may arrive, displace the link that it
   * still uses, and close. If it does not listen, only that link can reach it.
   */
  private @Nullable Link newestLinkTo(Peer peer) {
    Link newest = null;
    for (Link link : links) {
      if (link.isUsable() && peer.address.equals(link.peer())) {
        newest = link;
      }
    }
    return newest;
  }

  /** A link has closed, with a cause if messages may have been lost. */
  void closed(Link link, @Nullable Throwable cause) {
    links.remove(link);
    stopUsing(link);
    if (link.via != null && link.hello() == null) {
      // It carried nothing, and why the direct dial failed says more.
      peer(Objects.requireNonNull(link.dialled)).detour.ended(Clock.SYSTEM.nanos());
      return;
    }
    if (cause == null) {
      return;
    }
    note(link.toString(), cause);
    Address address = link.peer();
    if (address == null) {
      return;
    }
    Peer peer = peer(address);
    if (link.hello() == null) {
      peer.dialling = false;
    } else {
      reportLoss(peer);
    }
    failed(peer);
  }

  private void failed(Peer peer) {
    if (peer.link == null) {
      long now = Clock.SYSTEM.nanos();
      boolean recent = now - peer.failedNanos <= FORGET_FAILURE_NANOS;
      peer.recentFailures = recent ? Math.min(peer.recentFailures, MOST_DOUBLINGS) + 1 : 1;
      peer.failedNanos = now;
      peer.failures++;
      peer.outbox.clear();
      reportLoss(peer);
    }
  }

  private void reportLoss(Peer peer) {
    if (!peer.lossToReport) {
      peer.lossToReport = true;
      loop.execute(
          () -> {
            peer.lossToReport = false;
            loop.disconnected(peer.address);
          });
    }
  }

  /** A peer that is down is routine. Anything else is warned of, but not so often as to flood. */
  private void note(String connection, Throwable cause) {
    String problem = "Connection " + connection + " failed: " + Sockets.describe(cause);
    lastProblem = problem;
    long now = Clock.SYSTEM.nanos();
    boolean routine = cause instanceof IOException && !(cause instanceof SSLException);
    if (routine || now < nextWarningNanos) {
      LOG.debug("{}", problem);
    } else {
      nextWarningNanos = now + WARNING_GAP_NANOS;
      LOG.warn("{}", problem);
    }
  }

  /** Asks each peer to close once it has read everything, so that no reset discards the end. */
  void leave() {
    leaving = true;
    peers.values().forEach(this::flushSoon);
  }

  boolean hasLeft() {
    return peers.values().stream().allMatch(peer -> peer.link == null && peer.outbox.isEmpty());
  }

  int openLinks() {
    return links.size();
  }
}
