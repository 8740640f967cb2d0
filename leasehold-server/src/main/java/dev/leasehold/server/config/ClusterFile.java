package dev.leasehold.server.config;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.replication.Replica;
import dev.leasehold.server.replication.ReplicaClient;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The settings that all of a cluster's servers share, kept as a properties file.
 *
 * @param generation raised by each rebuild of the coordinator; epochs and member ids carry it
 * @param coordinators the coordinator processes
 * @param directories how many directory partitions the cluster began with
 * @param shards the processes of each shard of the bundled store; none if another store is used. A
 *     shard that has been removed keeps its number, and has no process
 * @param foundingShards how many of them the cluster began with
 * @param gateways the servers through which members reach PostgreSQL; perhaps none
 */
public record ClusterFile(
    String clusterId,
    int generation,
    List<Address> coordinators,
    int directories,
    List<List<Address>> shards,
    int foundingShards,
    Duration receiptRetention,
    Protection protection,
    List<Address> gateways,
    Zones zones) {
  /** What to tell an operator who has listed a group of another size. */
  public static final String SIZE_ADVICE = "list 3, 5 or 6, or 1 for a trial";

  /** The most directory partitions. Each has a few threads in every coordinator. */
  public static final int MAX_DIRECTORIES = 32;

  private static final Set<Integer> GROUP_SIZES = Set.of(1, 3, 5, 6);

  /** Together they hold 32 connections to the database at most. */
  private static final int MAX_GATEWAYS = 16;

  private static final String ANY_HOST = "0\\.0\\.0\\.0|::";
  private static final String FORMAT = "1";

  /** The format once a shard has been added or removed. */
  private static final String AMENDED_FORMAT = "2";

  private static final String REMOVED = "removed";
  private static final Duration DEFAULT_RETENTION = Duration.ofHours(24);

  public ClusterFile {
    coordinators = List.copyOf(coordinators);
    gateways = List.copyOf(gateways);
    shards = shards.stream().map(List::copyOf).toList();
    require(clusterId.matches("[\\w-]{1,64}"), "cluster-id must be 1 to 64 letters, digits or -");
    require(generation >= 1, "generation must be 1 or more");
    require(
        directories >= 1 && directories <= MAX_DIRECTORIES,
        "directories must be from 1 to " + MAX_DIRECTORIES);
    require(receiptRetention.toSeconds() >= 10, "receipt-retention must be at least 10s");
    require(
        foundingShards <= shards.size() && (foundingShards > 0 || shards.isEmpty()),
        "founding-shards must be from 1 to the number of shard lines");
    Map<Address, String> users = new HashMap<>();
    for (Group group : groups(coordinators, directories, shards)) {
      int size = group.replicas().size();
      require(
          GROUP_SIZES.contains(size),
          "the group '" + group.name() + "' has " + size + " replicas; " + SIZE_ADVICE);
      for (Address replica : group.replicas()) {
        require(
            !replica.host().matches(ANY_HOST),
            replica + " names no host; list the one that others call, and use server --bind");
        zones.requireCovers(replica);
        for (int port : List.of(replica.port(), replica.port() + Replica.RAFT_PORT_OFFSET)) {
          require(port >= 1 && port <= 65535, replica + " must have a port from 1 to 65526");
          Address used = new Address(replica.host(), port);
          String other = users.put(used, group.name());
          require(
              other == null,
              "%s would serve both '%s' and '%s'; a server uses up to ten ports, so list servers on one host ten ports apart"
                  .formatted(used, other, group.name()));
        }
      }
    }
    require(
        gateways.isEmpty() || shards.isEmpty(),
        "gateways are for PostgreSQL; a cluster with shards has none");
    require(gateways.size() <= MAX_GATEWAYS, "list at most " + MAX_GATEWAYS + " gateways");
    for (Address gateway : gateways) {
      require(
          gateway.port() >= 1 && !gateway.host().matches(ANY_HOST),
          "the gateway " + gateway + " needs the host and port that others call");
      String other = users.put(gateway, "a gateway");
      require(other == null, gateway + " would serve both '" + other + "' and a gateway");
    }
  }

  /** Describes a new cluster, with a fresh id. */
  public static ClusterFile create(
      List<Address> coordinators, int directories, List<List<Address>> shards) {
    return new ClusterFile(
        UUID.randomUUID().toString(),
        1,
        coordinators,
        directories,
        shards,
        shards.size(),
        DEFAULT_RETENTION,
        Protection.LOOPBACK,
        List.of(),
        Zones.NONE);
  }

  /** Returns these settings with another time for which callers' request ids are kept. */
  public ClusterFile withReceiptRetention(Duration retention) {
    return new ClusterFile(
        clusterId,
        generation,
        coordinators,
        directories,
        shards,
        foundingShards,
        retention,
        protection,
        gateways,
        zones);
  }

  public ClusterFile withProtection(Protection other) {
    return new ClusterFile(
        clusterId,
        generation,
        coordinators,
        directories,
        shards,
        foundingShards,
        receiptRetention,
        other,
        gateways,
        zones);
  }

  public ClusterFile withGateways(List<Address> others) {
    return new ClusterFile(
        clusterId,
        generation,
        coordinators,
        directories,
        shards,
        foundingShards,
        receiptRetention,
        protection,
        others,
        zones);
  }

  public ClusterFile withZones(Zones others) {
    return new ClusterFile(
        clusterId,
        generation,
        coordinators,
        directories,
        shards,
        foundingShards,
        receiptRetention,
        protection,
        gateways,
        others);
  }

  public ClusterFile nextGeneration() {
    return new ClusterFile(
        clusterId,
        generation + 1,
        coordinators,
        directories,
        shards,
        foundingShards,
        receiptRetention,
        protection,
        gateways,
        zones);
  }

  /** Returns these settings with other processes for a shard, or with the next shard added. */
  public ClusterFile withShard(int shard, List<Address> replicas) {
    List<List<Address>> changed = new ArrayList<>(shards);
    if (shard == changed.size()) {
      changed.add(replicas);
    } else {
      changed.set(shard, replicas);
    }
    return new ClusterFile(
        clusterId,
        generation,
        coordinators,
        directories,
        changed,
        foundingShards,
        receiptRetention,
        protection,
        gateways,
        zones);
  }

  public ClusterFile replacing(Address old, Address successor) {
    return withEachLine(
        line -> line.stream().map(server -> server.equals(old) ? successor : server).toList());
  }

  /** Returns these settings with other servers for the lease group or a shard. */
  public ClusterFile withServers(Group group, List<Address> servers) {
    return withEachLine(line -> line.equals(group.replicas()) ? servers : line);
  }

  private ClusterFile withEachLine(UnaryOperator<List<Address>> swap) {
    return new ClusterFile(
        clusterId,
        generation,
        swap.apply(coordinators),
        directories,
        shards.stream().map(swap).toList(),
        foundingShards,
        receiptRetention,
        protection,
        gateways,
        zones);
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
      if (!shards.get(i).isEmpty()) {
        groups.add(new Group(Group.Kind.SHARD, i, shards.get(i)));
      }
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
    return new Layout(
        clusterId,
        coordinators,
        RangeMap.founding(partitions),
        RangeMap.founding(shards, foundingShards),
        receiptRetention);
  }

  /** Returns the address of every server that has replicas. */
  public List<Address> servers() {
    return Stream.concat(coordinators.stream(), shards.stream().flatMap(List::stream)).toList();
  }

  /** Returns a client for this cluster's replicas, which the caller closes. */
  public ReplicaClient client() {
    return new ReplicaClient(clusterId, protection.load());
  }

  /** Writes a new file, and fails if there is one already. */
  public void write(Path file) throws IOException {
    StringBuilder text =
        new StringBuilder("# A Leasehold cluster. Give every server the same file.\n");
    settings().forEach((name, value) -> text.append(SettingsText.line(name, value)).append('\n'));
    Files.writeString(file, text, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
  }

  /** Gives a file these settings, whatever it has now. A command must {@link #edit} it instead. */
  public void overwrite(Path file) throws IOException {
    edit(file, unused -> this);
  }

  /**
   * Applies a change to what this cluster's file says now, which another command may have edited
   * since it was read, and returns the result. Every other line stays as it was typed.
   */
  public ClusterFile edit(Path file, UnaryOperator<ClusterFile> change) throws IOException {
    return FileEdit.apply(
        file,
        present -> {
          require(
              present.clusterId.equals(clusterId),
              file + " has become another cluster's file, and was left as it is");
          return change.apply(present);
        });
  }

  /**
   * Returns these settings, unless a group is no longer as the command that edits them found it.
   */
  public ClusterFile requireStill(Group checked, Path file) {
    require(
        groups().contains(checked),
        "Another command has just changed %s in %s. Let that one finish first"
            .formatted(checked.name(), file));
    return this;
  }

  Map<String, String> settings() {
    Map<String, String> settings = new LinkedHashMap<>();
    boolean amended = layout().shardMap().isAmended();
    settings.put("format", amended ? AMENDED_FORMAT : FORMAT);
    settings.put("cluster-id", clusterId);
    settings.put("generation", Integer.toString(generation));
    settings.put("coordinators", join(coordinators));
    settings.put("directories", Integer.toString(directories));
    for (int i = 0; i < shards.size(); i++) {
      settings.put("shard." + i, shards.get(i).isEmpty() ? REMOVED : join(shards.get(i)));
    }
    if (amended) {
      settings.put("founding-shards", Integer.toString(foundingShards));
    }
    if (!gateways.isEmpty()) {
      settings.put("gateways", join(gateways));
    }
    settings.putAll(zones.settings());
    long seconds = receiptRetention.toSeconds();
    settings.put("receipt-retention", seconds % 3600 == 0 ? seconds / 3600 + "h" : seconds + "s");
    settings.put("security", protection.mode().name().toLowerCase(Locale.ROOT));
    for (int i = 0; i < protection.tlsFiles().size(); i++) {
      settings.put(Protection.TLS_SETTINGS.get(i), protection.tlsFiles().get(i).toString());
    }
    return settings;
  }

  /**
   * Reads a file. A relative path in it starts from the file's folder.
   *
   * @throws IllegalArgumentException naming the file and the setting that is wrong
   */
  public static ClusterFile read(Path file) throws IOException {
    require(!Files.isDirectory(file), file + " is a folder, not a cluster file");
    try {
      SettingsText text = new SettingsText(Files.readString(file));
      String format = text.take("format", value -> value);
      boolean amended = format.equals(AMENDED_FORMAT);
      require(amended || format.equals(FORMAT), "this build reads only format=1 and format=2");
      List<List<Address>> shards = new ArrayList<>();
      while (text.has("shard." + shards.size())) {
        shards.add(text.take("shard." + shards.size(), value -> readShard(value, amended)));
      }
      ClusterFile cluster =
          new ClusterFile(
              text.take("cluster-id", id -> id),
              text.take("generation", SettingsText::number),
              text.take("coordinators", Address::parseList),
              text.take("directories", SettingsText::number),
              shards,
              amended ? text.take("founding-shards", SettingsText::number) : shards.size(),
              text.has("receipt-retention")
                  ? text.take("receipt-retention", SettingsText::time)
                  : DEFAULT_RETENTION,
              Protection.read(text, file),
              text.has("gateways") ? text.take("gateways", Address::parseList) : List.of(),
              Zones.read(text));
      text.requireAllTaken();
      return cluster;
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not UTF-8 text; save it as UTF-8", e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static List<Address> readShard(String value, boolean amended) {
    if (value.equals(REMOVED)) {
      require(amended, "only remove-shard may write that, once it has moved the shard's keys");
      return List.of();
    }
    List<Address> replicas = Address.parseList(value);
    require(!replicas.isEmpty(), "the shard has 0 replicas; " + SIZE_ADVICE);
    return replicas;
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
