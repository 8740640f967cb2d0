package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Tier;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Says which group a call is for. An address cannot say that, since a dead server's address may be
 * given to a server of another group. A group's number is never used again.
 *
 * @param code is what is sent
 */
public record GroupId(int code) {
  /** What a call has that is for a process and not a group. */
  public static final GroupId UNNAMED = new GroupId(0);

  public static final GroupId LEASES = new GroupId(1);
  public static final GroupId GATEWAYS = new GroupId(2);

  /** From here on shards and partitions take turns. */
  private static final int FIRST_SHARD = 4;

  private static final Pattern NUMBERED = Pattern.compile("(shard|directory)-(\\d{1,9})");

  public static GroupId shard(int number) {
    return of(Tier.SHARDS, number);
  }

  public static GroupId partition(int number) {
    return of(Tier.PARTITIONS, number);
  }

  public static GroupId of(Tier tier, int number) {
    return new GroupId(FIRST_SHARD + 2 * number + (tier == Tier.SHARDS ? 0 : 1));
  }

  /** Reads what {@link #toString} gives. Any other name stands for no group that callers name. */
  public static GroupId named(String name) {
    Matcher numbered = NUMBERED.matcher(name);
    if (numbered.matches()) {
      int number = Integer.parseInt(numbered.group(2));
      return numbered.group(1).equals("shard") ? shard(number) : partition(number);
    }
    return name.equals(LEASES.toString()) ? LEASES : UNNAMED;
  }

  /** Returns a shard's or a partition's replicas in a layout, or none if it has no such group. */
  public List<Address> replicasIn(Layout layout) {
    return code < FIRST_SHARD ? List.of() : layout.map(tier()).replicas(number());
  }

  private Tier tier() {
    return code % 2 == 0 ? Tier.SHARDS : Tier.PARTITIONS;
  }

  /** Returns a shard's or a partition's number. */
  public int number() {
    return (code - FIRST_SHARD) / 2;
  }

  public boolean isShard() {
    return code >= FIRST_SHARD && tier() == Tier.SHARDS;
  }

  boolean isPartition() {
    return code >= FIRST_SHARD && tier() == Tier.PARTITIONS;
  }

  public boolean isNamed() {
    return code != UNNAMED.code;
  }

  /** Whether a server of the given group must refuse a call that names this one. */
  public boolean excludes(GroupId own) {
    return isNamed() && code != own.code;
  }

  /** Returns the name that the cluster's operator knows the group by. */
  @Override
  public String toString() {
    if (code < FIRST_SHARD) {
      return equals(LEASES) ? "leases" : equals(GATEWAYS) ? "gateways" : "unnamed";
    }
    return tier() == Tier.SHARDS ? "shard-" + number() : Layout.partitionName(number());
  }
}
