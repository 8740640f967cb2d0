package dev.leasehold.internal.migrate;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** What one pass over a subject's items has found. Any thread may add to it. */
public final class Tally {
  private static final int MOST_NAMED = 100;

  private final SortedMap<Integer, Long> byVersion = new TreeMap<>();
  private final List<String> named = new ArrayList<>();
  private long convertible;
  private long failing;
  private long losing;

  synchronized void saw(int version) {
    byVersion.merge(version, 1L, Long::sum);
  }

  synchronized void canConvert() {
    convertible++;
  }

  synchronized void fails(String item, String problem) {
    failing++;
    name(item, problem);
  }

  synchronized void loses(String item, String problem) {
    losing++;
    name(item, problem);
  }

  private void name(String item, String problem) {
    if (named.size() < MOST_NAMED) {
      named.add(item + ": " + problem);
    }
  }

  /** Returns how many items it has found in each version. */
  public synchronized SortedMap<Integer, Long> byVersion() {
    return new TreeMap<>(byVersion);
  }

  synchronized long seen() {
    return byVersion.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns how many were in another version, and had a way to the wanted one. */
  public synchronized long convertible() {
    return convertible;
  }

  /** Returns how many have no way. */
  public synchronized long failing() {
    return failing;
  }

  /** Returns how many would lose a part on the way down. */
  public synchronized long losing() {
    return losing;
  }

  /** Names the first of those two kinds, each with its reason. */
  public synchronized List<String> problems() {
    return List.copyOf(named);
  }

  /** Returns such words as "1 value" and "2 values", given the plural. */
  public static String counted(long count, String items) {
    return count + " " + (count == 1 ? items.substring(0, items.length() - 1) : items);
  }
}
