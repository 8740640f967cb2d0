package dev.leasehold.audit.record;

import dev.leasehold.RequestId;
import java.time.Instant;
import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * What a caller wants. Every retry of it is the same request.
 *
 * @param number unique in the run and above 0; a write stamps its values with it. Each thread of a
 *     member counts up from its own {@link #firstNumber}
 * @param world a set of keys that no call reaches out of, so that each can be checked alone
 * @param expected the stamp that a compare-and-set expects; 0 for an absent key
 * @param id the request id, or {@link #NO_ID}
 */
public record Request(long number, Kind kind, int world, int[] keys, long expected, String id) {
  public static final int WORLDS = 64;
  public static final int PURSES = 256;
  public static final int SLOTS = 32;
  public static final String NO_ID = "-";
  static final int FIELDS = 6;
  private static final int MOST_THREADS = 10;
  private static final long NUMBERS_PER_THREAD = 1_000_000_000L;

  public static long firstNumber(int process, int thread) {
    return ((long) process * MOST_THREADS + thread) * NUMBERS_PER_THREAD;
  }

  /** Names the thread that drew it, or is 0 if no member did. */
  public long thread() {
    return number / NUMBERS_PER_THREAD;
  }

  /** Reads what {@link #toString()} wrote. */
  public static Request parse(String line) {
    return parse(line.split(" ", FIELDS));
  }

  static Request parse(String[] fields) {
    return new Request(
        Long.parseLong(fields[0]),
        Kind.valueOf(fields[1]),
        Integer.parseInt(fields[2]),
        Arrays.stream(fields[3].split(",", -1)).mapToInt(Integer::parseInt).toArray(),
        Long.parseLong(fields[4]),
        fields[5].equals(NO_ID) ? NO_ID : fields[5]);
  }

  public boolean hasId() {
    return !id.equals(NO_ID);
  }

  public Request withId(RequestId given) {
    return new Request(number, kind, world, keys, expected, given.toString());
  }

  /** Returns this request under a caller's id that is made now. */
  public Request withNewId() {
    return withId(RequestId.of(number, Instant.now()));
  }

  /** How many of the keys, from the first on, it changes if it is applied. */
  public int keysChanged() {
    if (!kind.isWrite()) {
      return 0;
    }
    return kind == Kind.MARKET ? keys.length - 1 : keys.length;
  }

  @Override
  public String toString() {
    String list = Arrays.stream(keys).mapToObj(Integer::toString).collect(Collectors.joining(","));
    return number + " " + kind + " " + world + " " + list + " " + expected + " " + id;
  }
}
