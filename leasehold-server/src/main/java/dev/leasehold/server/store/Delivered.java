package dev.leasehold.server.store;

import dev.leasehold.internal.shard.Deliveries;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that have committed here with nothing but {@link Deliveries}. Such a part has no
 * version by which a late copy of it would fail to fit, and must not bring back a timer that has
 * run.
 *
 * <p>The latest are known exactly. The others are folded into spans of numbers, about one for each
 * reign of each home, and never forgotten. A span also covers attempts that have not come here. One
 * that comes that late is refused too, which only aborts it.
 */
final class Delivered {
  static final int MOST_EXACT = 4096;

  /**
   * A home that has lost its log repeats a reign, but with numbers that are almost surely far off.
   */
  private static final long NEAR = 1L << 28;

  private final Set<Attempt> latest = new LinkedHashSet<>();

  /** The first attempt of each span, and the number of its last. */
  private final NavigableMap<Attempt, Long> spans =
      new TreeMap<>(
          Comparator.comparingInt(Attempt::home)
              .thenComparingLong(Attempt::reign)
              .thenComparingLong(Attempt::number));

  boolean mayContain(Attempt attempt) {
    Map.Entry<Attempt, Long> span = spanBefore(attempt);
    return latest.contains(attempt) || (span != null && attempt.number() <= span.getValue());
  }

  void add(Attempt attempt) {
    latest.add(attempt);
    if (latest.size() > MOST_EXACT) {
      Attempt oldest = latest.iterator().next();
      latest.remove(oldest);
      Map.Entry<Attempt, Long> span = spanBefore(oldest);
      Attempt first =
          span != null && oldest.number() - span.getValue() < NEAR ? span.getKey() : oldest;
      spans.merge(first, oldest.number(), Math::max);
    }
  }

  private Map.@Nullable Entry<Attempt, Long> spanBefore(Attempt attempt) {
    Attempt least = new Attempt(attempt.home(), attempt.reign(), Long.MIN_VALUE);
    return spans.subMap(least, true, attempt, true).lastEntry();
  }

  void write(Buffer out) {
    Wire.putList(out, latest, (to, attempt) -> attempt.write(to));
    Summary.putMap(out, spans, Wire::putNumber);
  }

  void read(Buffer in) {
    latest.addAll(Wire.getList(in, Attempt::read));
    Summary.getMap(in, spans, Wire::getNumber);
  }
}
