package dev.leasehold.internal.protocol;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;

/**
 * A cluster's replica groups. The numbers of partitions and shards are fixed for its life.
 *
 * @param coordinators the group that keeps members' leases
 * @param directories the directory's partitions; see {@link Key#slot}
 * @param shards the bundled store's shards; empty if the cluster uses another store
 * @param receiptRetention how long the store keeps receipts
 */
public record Layout(
    String clusterId,
    List<Address> coordinators,
    List<List<Address>> directories,
    List<List<Address>> shards,
    Duration receiptRetention) {
  public static void put(ByteBuf out, Layout layout) {
    Wire.putString(out, layout.clusterId);
    putGroup(out, layout.coordinators);
    Wire.putList(out, layout.directories, Layout::putGroup);
    Wire.putList(out, layout.shards, Layout::putGroup);
    Wire.putNumber(out, layout.receiptRetention.toMillis());
  }

  public static Layout get(ByteBuf in) {
    return new Layout(
        Wire.getString(in),
        getGroup(in),
        Wire.getList(in, Layout::getGroup),
        Wire.getList(in, Layout::getGroup),
        Duration.ofMillis(Wire.getNumber(in)));
  }

  private static void putGroup(ByteBuf out, List<Address> group) {
    Wire.putList(out, group, Address::put);
  }

  private static List<Address> getGroup(ByteBuf in) {
    return Wire.getList(in, Address::get);
  }
}
