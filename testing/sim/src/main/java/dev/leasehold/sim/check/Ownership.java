package dev.leasehold.sim.check;

import dev.leasehold.sim.world.World;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Sets the coordinator's record of grants against the members' record of what they serve. */
public final class Ownership {
  private final World world;
  private final Map<Key, List<Serving>> serving = new HashMap<>();
  private final Map<Key, Long> epochs = new HashMap<>();
  private final Map<Long, BooleanSupplier> leases = new HashMap<>();

  private int expiries;

  public Ownership(World world) {
    this.world = world;
  }

  /** Takes the test of whether a member, by its own clocks, would answer a read now. */
  public void joined(long member, BooleanSupplier leaseHolds) {
    leases.put(member, leaseHolds);
  }

  public void started(Key key, long member, long epoch) {
    world.trace(() -> "KEY " + key + " is served by " + member + " at epoch " + epoch);
    servers(key).removeIf(each -> each.member == member);
    servers(key).add(new Serving(member, epoch));
    for (Serving other : servers(key)) {
      world.require(
          other.member == member || !holds(member) || !holds(other.member),
          "P5",
          () -> key + " is served by " + member + " at epoch " + epoch + " and by " + other);
    }
  }

  public void stopped(Key key, long member) {
    world.trace(() -> "KEY " + key + " is no longer served by " + member);
    servers(key).removeIf(each -> each.member == member);
  }

  public void granted(Key key, long member, long epoch) {
    world.trace(() -> "KEY " + key + " is granted to " + member + " at epoch " + epoch);
    Long last = epochs.put(key, epoch);
    world.require(
        last == null || last < epoch,
        "fresh epochs",
        () -> key + " was granted at " + epoch + " after " + last);
    for (Serving other : servers(key)) {
      world.require(
          other.member == member || !holds(other.member),
          "P5",
          () -> key + " was granted to " + member + " at epoch " + epoch + " during " + other);
    }
  }

  public void expired(long member, boolean left) {
    world.trace(() -> (left ? "LEFT " : "EXPIRED ") + member);
    expiries += left ? 0 : 1;
    world.require(
        !holds(member), "P5", () -> member + " was expired while it counted on its lease");
  }

  /** Returns the members that have begun to serve the key and not stopped, the latest last. */
  public List<Long> serversOf(Key key) {
    return servers(key).stream().map(Serving::member).toList();
  }

  /** Returns how many leases have run out. */
  /** Returns the epoch of a key's last grant. */
  public long epochOf(Key key) {
    return epochs.getOrDefault(key, 0L);
  }

  public int expiries() {
    return expiries;
  }

  private boolean holds(long member) {
    BooleanSupplier lease = leases.get(member);
    return lease != null && lease.getAsBoolean();
  }

  private List<Serving> servers(Key key) {
    return serving.computeIfAbsent(key, k -> new ArrayList<>());
  }

  private record Serving(long member, long epoch) {}
}
