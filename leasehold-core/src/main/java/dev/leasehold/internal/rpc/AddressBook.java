package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.ServerMessages.AskServers;
import dev.leasehold.internal.rpc.ServerMessages.Servers;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import dev.leasehold.internal.wire.Wire;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Where a process has last heard that each group's servers are. A cluster file, a member's settings
 * and a map say only where they once were, so whatever sends to a group looks here first. Any
 * thread may call.
 *
 * <p>Each group's leader keeps telling the coordinators who its replicas are. The lease group's
 * leader keeps telling every server who the coordinators are, and tells the rest to whoever asks.
 * An entry is only advice, since a server {@linkplain Question#refuseStray refuses} what is meant
 * for another group. So the last word counts, and a wrong one lasts until the next. That does not
 * hold off another coordinator's group of the same name, for which see {@link #bind}.
 */
public final class AddressBook {
  private static final int MOST_REMEMBERED_COORDINATORS = 16;

  private final Map<GroupId, List<Address>> heard = new ConcurrentHashMap<>();
  private final List<Address> listedCoordinators;
  private final Sightings sightings = new Sightings();
  private final ShardHistories histories = new ShardHistories();
  private volatile long stamp;
  private volatile boolean bound;

  /** The last answer of {@link #update}, which a coordinator needs for most of its messages. */
  private @Nullable Layout updated;

  private @Nullable Layout lastAsked;

  /** Where coordinators have been. The first stay, since settings and cluster files name those. */
  private final Set<Address> everCoordinators = new LinkedHashSet<>();

  /** Starts with no knowledge. */
  public AddressBook() {
    this(List.of());
  }

  /** Starts with the coordinators of a cluster file. */
  public AddressBook(List<Address> listedCoordinators) {
    this.listedCoordinators = listedCoordinators;
  }

  /** Returns a group's replicas: the listed ones, in their order, unless others were heard of. */
  public List<Address> of(GroupId group, List<Address> listed) {
    List<Address> known = heard.get(group);
    return known == null || Set.copyOf(known).equals(Set.copyOf(listed)) ? listed : known;
  }

  /** Has calls to the coordinator's groups go only where they were last heard to be. */
  public void bind() {
    bound = true;
  }

  /** Returns the only replicas that a group's calls may start from, or null if any will do. */
  @Nullable List<Address> binding(GroupId group) {
    return bound && !group.isShard() ? heard.get(group) : null;
  }

  /** Notes addresses that coordinators have given as their own. Settings may hold other names. */
  public synchronized void noteCoordinators(List<Address> addresses) {
    for (Address address : addresses) {
      if (everCoordinators.add(address) && everCoordinators.size() > MOST_REMEMBERED_COORDINATORS) {
        everCoordinators.remove(
            List.copyOf(everCoordinators).get(MOST_REMEMBERED_COORDINATORS / 2));
      }
    }
  }

  synchronized boolean hasListed(Address address) {
    return everCoordinators.contains(address);
  }

  /** Returns the addresses that the coordinators are known to have left. */
  public synchronized List<Address> formerCoordinators() {
    List<Address> present = heard.get(GroupId.LEASES);
    return present == null
        ? List.of()
        : everCoordinators.stream().filter(address -> !present.contains(address)).toList();
  }

  /** Returns what the process has seen of the groups' logs. */
  public Sightings sightings() {
    return sightings;
  }

  public ShardHistories histories() {
    return histories;
  }

  public List<Address> coordinators() {
    return of(GroupId.LEASES, listedCoordinators);
  }

  /** Returns the layout with the present addresses. */
  public synchronized Layout update(Layout layout) {
    if (updated == null || !layout.equals(lastAsked)) {
      updated = withPresentAddresses(layout);
      lastAsked = layout;
    }
    return updated;
  }

  private synchronized void note(Servers servers) {
    List<Address> replicas = List.copyOf(servers.replicas());
    if (!replicas.equals(heard.put(servers.group(), replicas))) {
      updated = null;
    }
  }

  private Layout withPresentAddresses(Layout layout) {
    return new Layout(
        layout.clusterId(),
        of(GroupId.LEASES, layout.coordinators()),
        update(Tier.PARTITIONS, layout.partitionMap()),
        update(Tier.SHARDS, layout.shardMap()),
        layout.receiptRetention());
  }

  private RangeMap update(Tier tier, RangeMap map) {
    return map.with(
        map.version(),
        IntStream.range(0, map.groups().size())
            .mapToObj(
                i ->
                    map.replicas(i).isEmpty()
                        ? map.replicas(i)
                        : of(GroupId.of(tier, i), map.replicas(i)))
            .toList());
  }

  /** Takes the word of the lease group's leader, and ignores any other group's that has strayed. */
  public void take(ServersAre news) {
    for (Servers servers : news.groups()) {
      if (!servers.replicas().isEmpty()
          && (news.isAll() || servers.group().equals(GroupId.LEASES))) {
        note(servers);
      }
    }
    noteCoordinators(of(GroupId.LEASES, List.of()));
    if (news.isAll()) {
      stamp = news.stamp();
    }
  }

  /** Takes a leader's word on its own group, if that group belongs to the cluster. */
  public void takeReport(ServersAre report, Layout layout) {
    for (Servers servers : report.groups()) {
      if (belongs(servers, layout)) {
        note(servers);
      }
    }
  }

  /**
   * A name is not enough, since servers that were started for a shard which was never added have
   * the next shard's name. They must continue the ones that are known, or be those of another line
   * of a cluster file whose lines were reordered.
   */
  private boolean belongs(Servers servers, Layout layout) {
    List<Address> listed = servers.group().replicasIn(layout);
    Set<Address> reported = Set.copyOf(servers.replicas());
    return !listed.isEmpty()
        && !reported.isEmpty()
        && (!Collections.disjoint(reported, listed)
            || !Collections.disjoint(reported, of(servers.group(), listed))
            || layout.shards().stream().map(Set::copyOf).anyMatch(reported::equals));
  }

  /** Returns the question that only news would answer. */
  public AskServers question() {
    return new AskServers(stamp);
  }

  /** Returns all that has been heard, as the answer to {@link AskServers}. */
  public ServersAre all() {
    List<Servers> groups =
        heard.entrySet().stream()
            .map(entry -> new Servers(entry.getKey(), entry.getValue()))
            .sorted(Comparator.comparingInt(servers -> servers.group().code()))
            .toList();
    CRC32C checksum = new CRC32C();
    checksum.update(Wire.toBytes(new ServersAre(0, groups)::write));
    return new ServersAre(checksum.getValue() + 1, groups);
  }
}
