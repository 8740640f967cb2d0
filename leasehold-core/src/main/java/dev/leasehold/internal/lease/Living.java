package dev.leasehold.internal.lease;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import java.util.Arrays;
import java.util.List;

/**
 * The ids that had a lease at one point of the lease group's log. They are kept as runs of
 * neighbours, so a thousand members take a few bytes, and under a kilobyte once a zone has gone.
 *
 * <p>That a lease has ended stays true for ever, so this is safe at any age.
 */
public final class Living {
  /** What a member knows before it has been told anything. */
  static final Living UNKNOWN = new Living(-1, 0, 0, 0, new long[0]);

  private final long version;
  private final long firstEpoch;
  private final long lastEpoch;
  private final long nextMember;

  /** For each run in turn, its first id and the one after its last. */
  private final long[] bounds;

  private Living(long version, long firstEpoch, long lastEpoch, long nextMember, long[] bounds) {
    this.version = version;
    this.firstEpoch = firstEpoch;
    this.lastEpoch = lastEpoch;
    this.nextMember = nextMember;
    this.bounds = bounds;
  }

  /**
   * Lists some ids, which are sorted.
   *
   * @param version rises whenever a lease ends
   * @param firstEpoch with {@code lastEpoch}, the range of the coordinator's generation
   * @param nextMember the lowest id that has not been issued
   */
  public static Living of(
      long version, long firstEpoch, long lastEpoch, long nextMember, List<Long> ids) {
    long[] bounds = new long[2 * ids.size()];
    int count = 0;
    for (long id : ids) {
      if (count == 0 || bounds[count - 1] != id) {
        bounds[count] = id;
        count += 2;
      }
      bounds[count - 1] = id + 1;
    }
    return new Living(version, firstEpoch, lastEpoch, nextMember, Arrays.copyOf(bounds, count));
  }

  public long version() {
    return version;
  }

  public long nextMember() {
    return nextMember;
  }

  /** Whether a member's lease has ended. An id that had not been issued may be alive by now. */
  public boolean hasEnded(long member) {
    int found = Arrays.binarySearch(bounds, member);
    int boundsUpToIt = found >= 0 ? found + 1 : -found - 1;
    return member < nextMember && boundsUpToIt % 2 == 0;
  }

  /** Whether an epoch is of this coordinator's generation. */
  boolean covers(long epoch) {
    return epoch >= firstEpoch && epoch <= lastEpoch;
  }

  boolean isNewerThan(Living other) {
    return version > other.version || (version == other.version && nextMember > other.nextMember);
  }

  public static void put(Buffer out, Living living) {
    Wire.putNumber(out, living.version);
    Wire.putNumber(out, living.firstEpoch);
    Wire.putNumber(out, living.lastEpoch);
    Wire.putNumber(out, living.nextMember);
    Wire.putNumber(out, living.bounds.length);
    long last = 0;
    for (long bound : living.bounds) {
      Wire.putNumber(out, bound - last);
      last = bound;
    }
  }

  public static Living get(Buffer in) {
    Living living =
        new Living(
            Wire.getNumber(in),
            Wire.getNumber(in),
            Wire.getNumber(in),
            Wire.getNumber(in),
            new long[Wire.getCount(in)]);
    long last = 0;
    for (int i = 0; i < living.bounds.length; i++) {
      living.bounds[i] = last + Wire.getNumber(in);
      if (living.bounds[i] <= last || living.bounds.length % 2 != 0) {
        throw new MalformedException("runs of members that are out of order");
      }
      last = living.bounds[i];
    }
    return living;
  }

  @Override
  public String toString() {
    return "version " + version + " " + Arrays.toString(bounds) + " below " + nextMember;
  }
}
