package dev.leasehold.internal.protocol;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Says which group has each key: it cuts the {@linkplain Key#position positions} into ranges, and
 * gives each range to a shard, or to a directory partition. It is immutable.
 *
 * <p>A group's number is never used again. One that has been removed stays, with no replicas.
 */
public final class RangeMap {
  /** The number of positions. */
  public static final long SPACE = 1L << 32;

  private final long version;
  private final List<List<Address>> groups;
  private final long[] starts;
  private final int[] owners;

  /** The positions from {@code start} up to the next range's start. */
  public record Range(long start, int group) {}

  /** Takes ranges in order, and joins neighbours of one group. */
  public RangeMap(long version, List<List<Address>> groups, List<Range> ranges) {
    List<Range> joined = new ArrayList<>();
    long last = -1;
    for (Range range : ranges) {
      if (range.start <= last
          || range.start >= (last < 0 ? 1 : SPACE)
          || range.group < 0
          || range.group >= groups.size()) {
        throw new MalformedException("a map with the ranges " + ranges);
      }
      last = range.start;
      if (joined.isEmpty() || joined.get(joined.size() - 1).group != range.group) {
        joined.add(range);
      }
    }
    if (joined.isEmpty() && !groups.isEmpty()) {
      throw new MalformedException("a map with no ranges");
    }
    this.version = version;
    this.groups = groups.stream().map(List::copyOf).toList();
    this.starts = joined.stream().mapToLong(Range::start).toArray();
    this.owners = joined.stream().mapToInt(Range::group).toArray();
  }

  /**
   * Returns the map that a cluster begins with, in which the groups are those of {@link Key#slot}.
   */
  public static RangeMap founding(List<List<Address>> groups) {
    return founding(groups, groups.size());
  }

  /** Returns the same for the first {@code founders} groups. The others were added later. */
  public static RangeMap founding(List<List<Address>> groups, int founders) {
    return new RangeMap(
        0,
        groups,
        IntStream.range(0, founders)
            .mapToObj(i -> new Range((i * SPACE + founders - 1) / founders, i))
            .toList());
  }

  /** Rises by one with each change, from zero. */
  public long version() {
    return version;
  }

  /** Returns the replicas of each group, by its number. */
  public List<List<Address>> groups() {
    return groups;
  }

  /** Returns a group's replicas, or none if it has been removed or is not in this map yet. */
  public List<Address> replicas(int group) {
    return group < groups.size() ? groups.get(group) : List.of();
  }

  /** Whether a founding map lists a group that was added later, or lacks one that was removed. */
  public boolean isAmended() {
    return groups.size() != owners.length || groups.contains(List.<Address>of());
  }

  public boolean removed(int group) {
    return version > 0 && group < groups.size() && groups.get(group).isEmpty();
  }

  public int groupOf(Key key) {
    return groupAt(key.position());
  }

  public int groupAt(long position) {
    return owners[rangeAt(position)];
  }

  /** Returns the next position that is not the same group's. */
  public long endAt(long position) {
    return end(rangeAt(position));
  }

  private int rangeAt(long position) {
    int found = Arrays.binarySearch(starts, position);
    return found >= 0 ? found : -found - 2;
  }

  public List<Range> ranges() {
    return IntStream.range(0, starts.length)
        .mapToObj(i -> new Range(starts[i], owners[i]))
        .toList();
  }

  /** Returns the numbers of the groups that have a range, in order. */
  public List<Integer> owners() {
    return Arrays.stream(owners).distinct().sorted().boxed().toList();
  }

  /** Returns those of them that have a position from {@code from} and below {@code to}. */
  public List<Integer> owners(long from, long to) {
    return Arrays.stream(owners, rangeAt(from), rangeAt(to - 1) + 1)
        .distinct()
        .sorted()
        .boxed()
        .toList();
  }

  /** Returns how many positions a group has. */
  public long share(int group) {
    long positions = 0;
    for (int i = 0; i < starts.length; i++) {
      positions += owners[i] == group ? end(i) - starts[i] : 0;
    }
    return positions;
  }

  /** Whether a group has the same positions in both maps. */
  public boolean agrees(RangeMap other, int group) {
    return LongStream.concat(Arrays.stream(starts), Arrays.stream(other.starts))
        .allMatch(start -> (groupAt(start) == group) == (other.groupAt(start) == group));
  }

  /** Returns the same ranges under this version, with these groups. */
  public RangeMap with(long newVersion, List<List<Address>> newGroups) {
    return new RangeMap(newVersion, newGroups, ranges());
  }

  private long end(int range) {
    return range + 1 < starts.length ? starts[range + 1] : SPACE;
  }

  public static void put(Buffer out, RangeMap map) {
    Wire.putNumber(out, map.version);
    Wire.putList(out, map.groups, Layout::putGroup);
    Wire.putList(
        out,
        map.ranges(),
        (to, range) -> {
          Wire.putNumber(to, range.start);
          Wire.putNumber(to, range.group);
        });
  }

  public static RangeMap get(Buffer in) {
    return new RangeMap(
        Wire.getNumber(in),
        Wire.getList(in, Layout::getGroup),
        Wire.getList(
            in, from -> new Range(Wire.getNumber(from), Math.toIntExact(Wire.getNumber(from)))));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RangeMap map
        && version == map.version
        && groups.equals(map.groups)
        && Arrays.equals(starts, map.starts)
        && Arrays.equals(owners, map.owners);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(version);
  }

  @Override
  public String toString() {
    return "version " + version + " " + Arrays.toString(owners);
  }
}
