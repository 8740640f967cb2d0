package dev.leasehold.server.process;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.replication.GroupMemory.Past;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps empty coordinators from beginning beside the cluster's real ones, as hosts that have mostly
 * been replaced would if they came back with the file that they had. Servers trade a line that says
 * where the coordinators are, which older releases skip. Only a higher generation overrules it,
 * since the real ones may be down for the moment. Any thread may call.
 */
public final class RivalCoordinator {
  private static final Pattern LINE = Pattern.compile("coordinators (\\d{1,9}) (\\S+)");

  /** By then a connection has been made or has failed, so the server that is left hangs. */
  private static final long PATIENCE_NANOS = 10 * Timing.SECOND_NANOS;

  private static final Logger LOG = LoggerFactory.getLogger(RivalCoordinator.class);

  private final ClusterFile cluster;
  private final AddressBook book;
  private final Set<Address> unheard = ConcurrentHashMap.newKeySet();
  private volatile long waitEndNanos = Long.MAX_VALUE;

  /** That of the coordinators in the book. A shard's own file may be from before a rebuild. */
  private int generation;

  /** Whether this is a coordinator whose replica of the lease group has yet to catch up. */
  private volatile boolean inDoubt;

  /** Whether this is a coordinator of a cluster with shards, none of which has answered yet. */
  private volatile boolean awaitsShard;

  /** The same, until one has named any coordinators. A server that is still empty names none. */
  private volatile boolean awaitsLine;

  private volatile boolean found;

  RivalCoordinator(ClusterFile cluster, Address self, AddressBook book) {
    this.cluster = cluster;
    this.book = book;
    this.generation = cluster.generation();
    this.inDoubt = cluster.coordinators().contains(self);
    cluster.shards().forEach(unheard::addAll);
    this.awaitsShard = inDoubt && !unheard.isEmpty();
    this.awaitsLine = awaitsShard;
  }

  void startAsking() {
    waitEndNanos = Clock.SYSTEM.nanos() + PATIENCE_NANOS;
  }

  /** Notes that a server has answered, or cannot be reached. */
  void tried(Address server) {
    unheard.remove(server);
  }

  /** Notes an answer whose lines have been taken in. */
  void answered(Address server, Level level, List<String> lines) {
    if (book.coordinators().contains(server)) {
      lines.stream()
          .map(LINE::matcher)
          .filter(Matcher::matches)
          .forEach(this::heardFromCoordinator);
    } else if (!cluster.coordinators().contains(server)) {
      // An older shard gives the coordinators before a rebuild the new one's generation.
      if (level.has(Level.V0_7_1)) {
        lines.stream().map(LINE::matcher).filter(Matcher::matches).forEach(this::heardFromShard);
      }
      awaitsShard = false;
      if (!namedIn(lines).isEmpty()) {
        awaitsLine = false;
      }
    }
  }

  boolean awaitsShard() {
    return awaitsShard;
  }

  /**
   * Whether a shard has answered, and none has named other coordinators. Those of a new cluster
   * begin before its shards do, but until then they admit no first member, and tell no shard of
   * themselves.
   */
  boolean isVouchedFor() {
    return !awaitsShard && !found;
  }

  boolean isInDoubt() {
    return inDoubt;
  }

  void leasesCaughtUp() {
    inDoubt = false;
  }

  /** Returns what this says of a coordinator's groups, if their replicas are all empty. */
  Past past() {
    // Read first, since an answer's line is taken in before it counts as an answer.
    boolean asked = unheard.isEmpty() || Clock.SYSTEM.nanos() >= waitEndNanos;
    return !inDoubt ? Past.NEW : found ? Past.STARTED : asked ? Past.NEW : Past.UNKNOWN;
  }

  synchronized String line() {
    return "coordinators "
        + generation
        + " "
        + book.coordinators().stream().map(Address::toString).collect(Collectors.joining(","));
  }

  /** Returns where a server's lines say that the coordinators are. */
  public static List<Address> namedIn(List<String> lines) {
    return lines.stream()
        .map(LINE::matcher)
        .filter(Matcher::matches)
        .flatMap(list -> Address.parseList(list.group(2)).stream())
        .toList();
  }

  /**
   * Takes in another server's line, and returns the other lines. A rival's marks of its own groups
   * are left out, since the real coordinators would seem to have been rolled back from them.
   */
  List<String> takeFrom(List<String> lines) {
    List<String> others = new ArrayList<>();
    boolean rival = false;
    for (String line : lines) {
      Matcher list = LINE.matcher(line);
      if (list.matches()) {
        rival |= heard(Integer.parseInt(list.group(1)), Address.parseList(list.group(2)));
      } else {
        others.add(line);
      }
    }
    if (rival) {
      others.removeIf(CommitMarks::isOfCoordinator);
      others.removeIf(LastReplicas::isOfCoordinator);
    }
    return others;
  }

  /**
   * Only a coordinator's own word raises the generation. A shard before 0.7.1 may pair the new one
   * with the former coordinators, which must not be repeated by one that is believed.
   */
  private synchronized void heardFromCoordinator(Matcher line) {
    if (!canServeWithout(book.coordinators(), Address.parseList(line.group(2)))) {
      generation = Math.max(generation, Integer.parseInt(line.group(1)));
    }
  }

  private synchronized void heardFromShard(Matcher line) {
    List<Address> named = Address.parseList(line.group(2));
    if (canServeWithout(named, cluster.coordinators())) {
      foundOthers(Integer.parseInt(line.group(1)), named);
    }
  }

  /** Returns whether these are other coordinators, and no successors of the known ones. */
  private synchronized boolean heard(int theirGeneration, List<Address> coordinators) {
    if (!Collections.disjoint(coordinators, book.coordinators())) {
      return false;
    }
    foundOthers(theirGeneration, coordinators);
    return theirGeneration <= generation;
  }

  private static boolean canServeWithout(List<Address> group, List<Address> servers) {
    return group.stream().filter(each -> !servers.contains(each)).count() > group.size() / 2;
  }

  private void foundOthers(int theirGeneration, List<Address> coordinators) {
    if ((inDoubt || awaitsLine) && !found && theirGeneration >= cluster.generation()) {
      found = true;
      LOG.warn(
          "Another server says that the coordinators are {}, so {} will not serve from empty folders. If this cluster file is an old one, stop this server. If those are gone for good, run rebuild-coordinator",
          coordinators,
          cluster.coordinators());
    }
  }
}
