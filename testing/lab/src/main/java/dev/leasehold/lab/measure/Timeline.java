package dev.leasehold.lab.measure;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Latencies by the second in which their operations were due. It is not thread-safe. */
public final class Timeline {
  private final NavigableMap<Integer, Map<Series, Latencies>> seconds = new TreeMap<>();
  private int latestSecond = Integer.MIN_VALUE;
  private Map<Series, Latencies> latest = Map.of();

  /** One second of one series, as it travels between processes. */
  public record Slice(int second, Series series, Latencies.Packed latencies)
      implements Serializable {}

  Latencies at(int second, Series series) {
    if (second != latestSecond) {
      latestSecond = second;
      latest = seconds.computeIfAbsent(second, s -> new EnumMap<>(Series.class));
    }
    return latest.computeIfAbsent(series, s -> new Latencies());
  }

  public void add(List<Slice> slices) {
    slices.forEach(slice -> at(slice.second, slice.series).add(slice.latencies));
  }

  /** Returns the seconds from {@code from} up to {@code until}, renumbered from {@code first}. */
  public List<Slice> slices(int from, int until, int first) {
    List<Slice> slices = new ArrayList<>();
    seconds
        .subMap(from, until)
        .forEach(
            (second, all) ->
                all.forEach(
                    (series, one) ->
                        slices.add(new Slice(second - from + first, series, one.pack()))));
    return slices;
  }

  /** Returns the sum of some series over the seconds from {@code from} up to {@code until}. */
  public Latencies sum(int from, int until, Series... wanted) {
    Latencies sum = new Latencies();
    for (Map<Series, Latencies> second : seconds.subMap(from, until).values()) {
      Arrays.stream(wanted).map(second::get).filter(Objects::nonNull).forEach(sum::add);
    }
    return sum;
  }

  public Latencies reads(int from, int until) {
    return sum(from, until, Series.READ, Series.FIRST_READ, Series.AFFECTED_READ);
  }

  public Latencies writes(int from, int until) {
    return sum(from, until, Series.WRITE, Series.FIRST_WRITE, Series.AFFECTED_WRITE);
  }
}
