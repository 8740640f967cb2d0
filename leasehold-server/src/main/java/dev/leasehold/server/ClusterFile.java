package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The settings that all of a cluster's servers share, kept as a properties file.
 *
 * @param generation raised by each rebuild of the coordinator; epochs and member ids carry it
 * @param coordinators the coordinator processes; each also uses the next {@code directories} ports
 * @param shards the processes of each shard of the bundled store; none if another store is used
 */
public record ClusterFile(
    String clusterId,
    int generation,
    List<Address> coordinators,
    int directories,
    List<List<Address>> shards,
    Duration receiptRetention) {
  /** The most directory partitions, so that a process stays within ten ports. */
  public static final int MAX_DIRECTORIES = 9;

  private static final String FORMAT = "1";

  public ClusterFile {
    coordinators = List.copyOf(coordinators);
    shards = shards.stream().map(List::copyOf).toList();
    require(clusterId.matches("[\\w-]{1,64}"), "cluster-id must be 1 to 64 letters, digits or -");
    require(generation >= 1, "generation must be 1 or more");
    require(
        directories >= 1 && directories <= MAX_DIRECTORIES,
        "directories must be from 1 to " + MAX_DIRECTORIES);
    require(receiptRetention.toSeconds() >= 10, "receipt-retention must be at least 10s");
    Map<Address, String> users = new HashMap<>();
    for (Group group : groups(coordinators, directories, shards)) {
      int size = group.replicas().size();
      require(
          size == 1 || size == 3 || size == 5,
          "the group '"
              + group.name()
              + "' has "
              + size
              + " replicas; list 3 or 5, or 1 for a trial");
      for (Address replica : group.replicas()) {
        require(replica.port() >= 1 && replica.port() <= 65535, replica + " has no valid port");
        String other = users.put(replica, group.name());
        require(
            other == null,
            "%s would serve both '%s' and '%s' (a coordinator also uses the next %d ports)"
                .formatted(replica, other, group.name(), directories));
      }
    }
  }

  /** Describes a new cluster, with a fresh id. */
  public static ClusterFile create(
      List<Address> coordinators, int directories, List<List<Address>> shards) {
    return new ClusterFile(
        UUID.randomUUID().toString(), 1, coordinators, directories, shards, Duration.ofHours(24));
  }

  /** Returns these settings with another time for which callers' request ids are kept. */
  public ClusterFile withReceiptRetention(Duration retention) {
    return new ClusterFile(clusterId, generation, coordinators, directories, shards, retention);
  }

  /** Returns every group: the leases, then the directory's partitions, then the shards. */
  public List<Group> groups() {
    return groups(coordinators, directories, shards);
  }

  private static List<Group> groups(
      List<Address> coordinators, int directories, List<List<Address>> shards) {
    List<Group> groups = new ArrayList<>();
    groups.add(new Group(Group.Kind.LEASES, 0, coordinators));
    for (int i = 0; i < directories; i++) {
      int partition = i;
      List<Address> replicas =
          coordinators.stream().map(c -> Group.directoryAddress(c, partition)).toList();
      groups.add(new Group(Group.Kind.DIRECTORY, i, replicas));
    }
    for (int i = 0; i < shards.size(); i++) {
      groups.add(new Group(Group.Kind.SHARD, i, shards.get(i)));
    }
    return groups;
  }

  /** Returns the groups that have a replica in the process that is listed as given. */
  public List<Group> groupsOf(Address process) {
    return groups().stream()
        .filter(g -> (g.kind() == Group.Kind.SHARD ? g.replicas() : coordinators).contains(process))
        .toList();
  }

  public Layout layout() {
    List<List<Address>> partitions =
        groups().stream()
            .filter(g -> g.kind() == Group.Kind.DIRECTORY)
            .map(Group::replicas)
            .toList();
    return new Layout(clusterId, coordinators, partitions, shards);
  }

  /** Writes a new file, and fails if there is one already. */
  public void write(Path file) throws IOException {
    StringBuilder text = new StringBuilder();
    text.append("# A Leasehold cluster. Give every server the same file.\n");
    text.append("format=").append(FORMAT);
    text.append("\ncluster-id=").append(clusterId);
    text.append("\ngeneration=").append(generation);
    text.append("\ncoordinators=").append(join(coordinators));
    text.append("\ndirectories=").append(directories);
    for (int i = 0; i < shards.size(); i++) {
      text.append("\nshard.").append(i).append('=').append(join(shards.get(i)));
    }
    text.append("\nreceipt-retention=");
    text.append(receiptRetention.toString().substring(2).toLowerCase(Locale.ROOT)).append('\n');
    Files.writeString(file, text, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
  }

  /**
   * Reads a file.
   *
   * @throws IllegalArgumentException naming the file and the setting that is wrong
   */
  public static ClusterFile read(Path file) throws IOException {
    Properties settings = new Properties();
    settings.load(new StringReader(Files.readString(file)));
    try {
      require(take(settings, "format").equals(FORMAT), "this build reads only format=" + FORMAT);
      List<List<Address>> shards = new ArrayList<>();
      while (settings.containsKey("shard." + shards.size())) {
        shards.add(Address.parseList(take(settings, "shard." + shards.size())));
      }
      ClusterFile cluster =
          new ClusterFile(
              take(settings, "cluster-id"),
              Integer.parseInt(take(settings, "generation")),
              Address.parseList(take(settings, "coordinators")),
              Integer.parseInt(take(settings, "directories")),
              shards,
              Duration.parse("PT" + take(settings, "receipt-retention")));
      require(settings.isEmpty(), "unknown settings " + settings.keySet());
      return cluster;
    } catch (IllegalArgumentException | DateTimeParseException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static String take(Properties settings, String name) {
    Object value = settings.remove(name);
    if (value == null) {
      throw new IllegalArgumentException(name + " is missing");
    }
    return value.toString().strip();
  }

  private static String join(List<Address> group) {
    return group.stream().map(Address::toString).collect(Collectors.joining(","));
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
