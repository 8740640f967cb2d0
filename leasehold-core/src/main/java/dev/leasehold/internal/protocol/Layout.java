package dev.leasehold.internal.protocol;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.time.Duration;
import java.util.List;

/**
 * A cluster's replica groups, and which of them has each key.
 *
 * @param coordinators the group that keeps members' leases
 * @param shardMap has no groups if the cluster uses another store than the bundled one
 * @param receiptRetention how long the store keeps receipts
 */
public record Layout(
    String clusterId,
    List<Address> coordinators,
    RangeMap partitionMap,
    RangeMap shardMap,
    Duration receiptRetention) {
  /** Describes a cluster whose shape has never changed. */
  public Layout(
      String clusterId,
      List<Address> coordinators,
      List<List<Address>> directories,
      List<List<Address>> shards,
      Duration receiptRetention) {
    this(
        clusterId,
        coordinators,
        RangeMap.founding(directories),
        RangeMap.founding(shards),
        receiptRetention);
  }

  public RangeMap map(Tier tier) {
    return tier == Tier.SHARDS ? shardMap : partitionMap;
  }

  public Layout with(Tier tier, RangeMap map) {
    return new Layout(
        clusterId,
        coordinators,
        tier == Tier.PARTITIONS ? map : partitionMap,
        tier == Tier.SHARDS ? map : shardMap,
        receiptRetention);
  }

  /** Returns the replicas of each directory partition; none for one that has been removed. */
  public List<List<Address>> directories() {
    return partitionMap.groups();
  }

  /**
   * Returns a partition's replicas according to a cluster file's layout. One that the file does not
   * list shares the coordinators' ports.
   */
  public List<Address> listedPartition(int partition) {
    return partition < directories().size()
        ? directories().get(partition)
        : coordinators.stream().map(server -> server.named(partitionName(partition))).toList();
  }

  public static String partitionName(int partition) {
    return "directory-" + partition;
  }

  /** Returns the replicas of each shard; none for one that has been removed. */
  public List<List<Address>> shards() {
    return shardMap.groups();
  }

  /** Whether the lists of groups say all, so that {@link #put} loses nothing. */
  public boolean isFounding() {
    return partitionMap.equals(RangeMap.founding(directories()))
        && shardMap.equals(RangeMap.founding(shards()));
  }

  /** Writes all but the maps' ranges and versions. */
  public static void put(Buffer out, Layout layout) {
    Wire.putString(out, layout.clusterId);
    putGroup(out, layout.coordinators);
    Wire.putList(out, layout.directories(), Layout::putGroup);
    Wire.putList(out, layout.shards(), Layout::putGroup);
    Wire.putNumber(out, layout.receiptRetention.toMillis());
  }

  public static Layout get(Buffer in) {
    return new Layout(
        Wire.getString(in),
        getGroup(in),
        Wire.getList(in, Layout::getGroup),
        Wire.getList(in, Layout::getGroup),
        Duration.ofMillis(Wire.getNumber(in)));
  }

  public static void putGroup(Buffer out, List<Address> group) {
    Wire.putList(out, group, Address::put);
  }

  public static List<Address> getGroup(Buffer in) {
    return Wire.getList(in, Address::get);
  }
}
