package dev.leasehold.server.reshape;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's record of one tier: its map, and the change that is being made to it.
 *
 * @param changes the groups to add, and with no replicas those to remove; empty when all is done
 * @param move the move that may have begun, and so must be finished before anything else
 */
public record Plan(RangeMap map, SortedMap<Integer, List<Address>> changes, @Nullable Move move) {
  /** Shares that differ by less are even. Dividing the positions leaves a remainder. */
  private static final long SLACK = 1 << 12;

  /** A new group gets this part of its share first, since its code has not been compiled yet. */
  private static final int FIRST_SLICE = 12;

  /** Starts with the groups that have keys in the cluster file's map. */
  public static Plan founding(RangeMap listed) {
    return new Plan(
        listed.with(0, listed.groups().subList(0, listed.owners().size())), new TreeMap<>(), null);
  }

  public boolean isDone() {
    return changes.isEmpty() && move == null;
  }

  /**
   * Whether these changes have been made in full. A plan is also {@linkplain #isDone done} when it
   * has been called off, or forgotten by a rebuilt coordinator.
   */
  public boolean hasMade(SortedMap<Integer, List<Address>> asked) {
    return isDone()
        && nextMove() == null
        && asked.entrySet().stream()
            .allMatch(
                change ->
                    change.getValue().isEmpty()
                        ? map.removed(change.getKey())
                        : map.share(change.getKey()) > 0);
  }

  /** Returns the groups that will have keys in the end. */
  public List<Integer> staying() {
    TreeSet<Integer> groups = new TreeSet<>(map.owners());
    groups.addAll(changes.keySet());
    groups.removeIf(this::isLeaving);
    return List.copyOf(groups);
  }

  private boolean isLeaving(int group) {
    return changes.containsKey(group) && changes.get(group).isEmpty();
  }

  /** Returns how many positions have yet to move. */
  public long positionsLeft() {
    return map.owners().stream().mapToLong(this::surplus).filter(more -> more > SLACK).sum();
  }

  private long surplus(int group) {
    List<Integer> staying = staying();
    return map.share(group) - (staying.contains(group) ? RangeMap.SPACE / staying.size() : 0);
  }

  /**
   * Returns the plan with more changes.
   *
   * @throws IllegalArgumentException with the reason, if they cannot be made
   */
  public Plan with(SortedMap<Integer, List<Address>> more) {
    SortedMap<Integer, List<Address>> all = new TreeMap<>(changes);
    more.forEach(
        (group, replicas) -> {
          List<Address> known =
              map.replicas(group).isEmpty()
                  ? all.getOrDefault(group, List.of())
                  : map.replicas(group);
          int next = nextNumber(all);
          if (group < 0 || group > next) {
            throw new IllegalArgumentException(
                "number " + group + " is not in the cluster, whose next number is " + next);
          }
          if (group < next && !replicas.isEmpty() && Collections.disjoint(known, replicas)) {
            throw new IllegalArgumentException(
                "number "
                    + group
                    + (known.isEmpty() ? " has been removed" : " is at " + known)
                    + ", so this cluster file is out of date");
          }
          if (!map.removed(group)) {
            all.put(group, replicas);
          }
        });
    Plan plan = new Plan(map, all, move);
    if (plan.staying().isEmpty()) {
      throw new IllegalArgumentException("at least one must stay");
    }
    return plan;
  }

  /** Returns the changes after which there are so many groups. The newest are the first to go. */
  public SortedMap<Integer, List<Address>> changesFor(
      int count, IntFunction<List<Address>> addresses) {
    SortedMap<Integer, List<Address>> more = new TreeMap<>();
    List<Integer> staying = staying();
    staying.stream().skip(count).forEach(group -> more.put(group, List.of()));
    int next = nextNumber(changes);
    for (int group = next; group < next + count - staying.size(); group++) {
      more.put(group, addresses.apply(group));
    }
    return more;
  }

  private int nextNumber(SortedMap<Integer, List<Address>> planned) {
    return Math.max(map.groups().size(), planned.isEmpty() ? 0 : planned.lastKey() + 1);
  }

  /** A rebuilt coordinator may have agreed, by an older map, to remove all that are left. */
  Plan at(RangeMap newer) {
    Plan plan = new Plan(newer, changes, null);
    return plan.staying().isEmpty() ? new Plan(newer, new TreeMap<>(), null) : plan;
  }

  /**
   * Returns the plan without the additions that cannot be made. A coordinator that is back on
   * earlier folders may hold that of a group which another has since added and removed.
   */
  Plan withoutRemovedGroups() {
    SortedMap<Integer, List<Address>> left = new TreeMap<>(changes);
    if (!left.keySet().removeIf(group -> map.removed(group) && !isLeaving(group))) {
      return this;
    }
    // A move that has begun is not lost: no other begins until every group reports calm.
    return new Plan(map, left, null).at(map);
  }

  /** Returns the plan one step on. No move may be under way. */
  Plan next(IntPredicate needed) {
    List<List<Address>> groups = new ArrayList<>(map.groups());
    changes.tailMap(groups.size()).values().forEach(groups::add);
    if (groups.size() > map.groups().size()) {
      return at(map.with(map.version() + 1, groups));
    }
    Move next = nextMove();
    if (next != null) {
      return new Plan(map, changes, next);
    }
    for (int group : changes.keySet()) {
      if (isLeaving(group) && !groups.get(group).isEmpty()) {
        if (needed.test(group)) {
          return this;
        }
        groups.set(group, List.of());
      }
    }
    RangeMap last = groups.equals(map.groups()) ? map : map.with(map.version() + 1, groups);
    return new Plan(last, new TreeMap<>(), null);
  }

  /** The group with most to spare gives to the one that lacks most, so no key moves twice. */
  private @Nullable Move nextMove() {
    int from =
        Collections.max(
            map.owners(),
            Comparator.comparingLong(group -> isLeaving(group) ? Long.MAX_VALUE : surplus(group)));
    int to = Collections.min(staying(), Comparator.comparingLong(this::surplus));
    long spare = surplus(from);
    long lacking = -surplus(to);
    if (!isLeaving(from) && Math.min(spare, lacking) <= SLACK) {
      return null;
    }
    long positions = spare <= lacking + SLACK || lacking <= SLACK ? spare : lacking;
    if (map.share(to) == 0) {
      positions = Math.min(positions, lacking / FIRST_SLICE);
    }
    return Move.of(map, from, to, positions);
  }

  public static void put(Buffer out, Plan plan) {
    RangeMap.put(out, plan.map);
    putChanges(out, plan.changes);
    Move.putOptional(out, plan.move);
  }

  public static Plan get(Buffer in) {
    return new Plan(RangeMap.get(in), getChanges(in), Move.getOptional(in));
  }

  static void putChanges(Buffer out, SortedMap<Integer, List<Address>> changes) {
    Wire.putList(
        out,
        changes.entrySet(),
        (to, change) -> Layout.putGroup(to.writeInt(change.getKey()), change.getValue()));
  }

  static SortedMap<Integer, List<Address>> getChanges(Buffer in) {
    SortedMap<Integer, List<Address>> changes = new TreeMap<>();
    for (int left = Wire.getCount(in); left > 0; left--) {
      changes.put(in.readInt(), Layout.getGroup(in));
    }
    return changes;
  }
}
