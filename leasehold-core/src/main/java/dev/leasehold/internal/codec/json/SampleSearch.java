package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.json.SampleValues.Choice;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a value that some code can store, and then tries every option in each of its places. */
final class SampleSearch {
  interface Trial {
    /** Returns null, or throws, if the value cannot be stored. */
    @Nullable Sample run(SampleValues values) throws IOException, ReflectiveOperationException;
  }

  private record Outcome(Choice choice, Map<String, Integer> places, @Nullable Sample sample) {
    boolean isStored() {
      return sample != null;
    }
  }

  /** For code that asks another service about each value. Fewer samples refuse no build. */
  private static final long MAX_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Quicker code is never cut short, however many values it knows. */
  private static final long MAX_NANOS_PER_TRIAL = TimeUnit.MICROSECONDS.toNanos(200);

  /** The sums stand for any others. */
  private static final int MAX_SAMPLES = 4_096;

  /** So many are made however long the process has been held up. */
  private static final int MIN_TRIALS = 32;

  private static final int RANDOM_TRIALS = 1_000;

  /**
   * An entry has no room for a sample of each name in a large registry, so it gets this many sums.
   * An added name makes only one of them incomparable.
   */
  private static final int SUMS_OF_A_PLACE = 128;

  private final Function<Choice, SampleValues> maker;
  private final Trial trial;
  private final long startNanos = System.nanoTime();
  private final Set<Sample> found = new LinkedHashSet<>();
  private final List<Sample> sums = new ArrayList<>();
  private int trials;
  private int mostPlaces;

  private SampleSearch(Function<Choice, SampleValues> maker, Trial trial) {
    this.maker = maker;
    this.trial = trial;
  }

  static List<Sample> run(Function<Choice, SampleValues> maker, Trial trial) {
    SampleSearch search = new SampleSearch(maker, trial);
    search.from(new Choice(Map.of(), false));
    if (search.mostPlaces > 1) {
      search.from(new Choice(Map.of(), true));
    }
    // The first that were found have the fixed values. Any two builds choose the next alike.
    Stream<Sample> spread = search.found.stream().sorted(Comparator.comparingLong(Sample::json));
    Stream<Sample> first = search.found.stream().limit(MIN_TRIALS);
    return Stream.concat(Stream.concat(first, search.sums.stream()), spread)
        .distinct()
        .limit(MAX_SAMPLES)
        .toList();
  }

  private void from(Choice first) {
    Deque<Outcome> starts = new ArrayDeque<>(List.of(attempt(first)));
    Set<String> met = new HashSet<>();
    Set<String> varied = new HashSet<>();
    while (!starts.isEmpty()) {
      Outcome start = mended(starts.remove(), varied);
      met.addAll(start.places.keySet());
      for (Map.Entry<String, Integer> place : start.places.entrySet()) {
        int options = varied.add(place.getKey()) ? place.getValue() : 0;
        Set<Sample> here = new HashSet<>();
        for (int i = 0; i < options && hasTime(); i++) {
          Outcome next = attempt(start.choice.with(place.getKey(), i));
          Stream.ofNullable(next.sample).forEach(here::add);
          // Another subtype or a longer list has further places.
          if (met.addAll(next.places.keySet())) {
            starts.add(next);
          }
        }
        addSums(here);
      }
    }
  }

  private void addSums(Set<Sample> ofOnePlace) {
    if (ofOnePlace.size() > SUMS_OF_A_PLACE) {
      ofOnePlace.stream()
          .collect(Collectors.groupingBy(each -> Math.floorMod(each.wholeValue(), SUMS_OF_A_PLACE)))
          .forEach((unused, some) -> sums.add(Sample.sumOf(some)));
    }
    if (!ofOnePlace.isEmpty()) {
      sums.add(0, Sample.sumOf(List.copyOf(ofOnePlace)));
    }
  }

  /** Code may take only some values, such as the currencies that it has a unit for. */
  private Outcome mended(Outcome start, Set<String> varied) {
    if (start.isStored()) {
      return start;
    }
    List<Map.Entry<String, Integer>> open =
        start.places.entrySet().stream()
            .filter(place -> place.getValue() > 1 && !varied.contains(place.getKey()))
            .toList();
    for (Map.Entry<String, Integer> place : open) {
      for (int i = 0; i < place.getValue() && hasTime(); i++) {
        Outcome next = attempt(start.choice.with(place.getKey(), i));
        if (next.isStored()) {
          return next;
        }
      }
    }
    Random random = new Random(0);
    for (int i = 0; i < RANDOM_TRIALS && open.size() > 1 && hasTime(); i++) {
      Choice choice = start.choice;
      for (Map.Entry<String, Integer> place : open) {
        if (random.nextInt(open.size()) < 2 + i % 3) {
          choice = choice.with(place.getKey(), random.nextInt(place.getValue()));
        }
      }
      Outcome next = attempt(choice);
      if (next.isStored()) {
        return plainest(next, start.choice);
      }
    }
    return start;
  }

  /** Undoes the random choices that were not needed, so that two builds have samples in common. */
  private Outcome plainest(Outcome stored, Choice start) {
    Outcome best = stored;
    for (String path : stored.choice.options().keySet()) {
      if (!start.options().containsKey(path)) {
        Outcome next = attempt(best.choice.without(path));
        for (int i = 0; !next.isStored() && i < best.choice.options().getOrDefault(path, 0); i++) {
          next = hasTime() ? attempt(best.choice.with(path, i)) : best;
        }
        best = next.isStored() ? next : best;
      }
    }
    return best;
  }

  private boolean hasTime() {
    return trials < MIN_TRIALS
        || System.nanoTime() - startNanos < MAX_NANOS + trials * MAX_NANOS_PER_TRIAL;
  }

  private Outcome attempt(Choice choice) {
    trials++;
    SampleValues values = maker.apply(choice);
    Sample sample;
    try {
      sample = trial.run(values);
    } catch (Exception | Error rejected) {
      // Kotlin's TODO() is an Error, and so is a failed assertion about a made-up value.
      sample = null;
    }
    if (sample != null) {
      found.add(sample);
    }
    mostPlaces = Math.max(mostPlaces, values.places.size());
    return new Outcome(choice, values.places, sample);
  }
}
