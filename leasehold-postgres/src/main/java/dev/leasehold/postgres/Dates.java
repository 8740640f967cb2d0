package dev.leasehold.postgres;

import dev.leasehold.RequestId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A set of request ids, known only by their dates and by who made them. It has a small, fixed size,
 * so it may include ids that were never added.
 */
record Dates(List<Span> spans) {
  static final Dates NONE = new Dates(List.of());

  /** Two such sets must fit into the coordinator's mark. */
  static final int MOST_SPANS = 8;

  /** The maker of callers' own ids, as in {@link RequestId#member}. */
  private static final long CALLERS = 0;

  private static final long ANY_MEMBER = Long.MIN_VALUE;

  /** A retry of a caller's id may carry its time rounded or cut by this much. */
  private static final long ROUNDING_MILLIS = 999;

  /** A span goes on past its id, so that a clock which is ahead changes the set only so often. */
  private static final long LEAD_MILLIS = 2000;

  /** A span of any member includes members yet to start, so one member's are joined first. */
  private static final long OTHER_MEMBER_MILLIS = 3_600_000;

  private static final long LATEST_MILLIS = Long.MAX_VALUE / 4;
  private static final int RADIX = Character.MAX_RADIX;

  /** The ids of one maker between two dates, both included. */
  record Span(long maker, long fromMillis, long toMillis) {
    /** Returns the ids that a retry of this one can carry. */
    private static Span ofRetries(RequestId id) {
      long slackMillis = id.generated() ? 0 : ROUNDING_MILLIS;
      return new Span(id.member(), dateOf(id) - slackMillis, dateOf(id) + slackMillis);
    }

    private boolean includes(Span other) {
      return (maker == other.maker || (maker == ANY_MEMBER && other.maker != CALLERS))
          && fromMillis <= other.fromMillis
          && other.toMillis <= toMillis;
    }

    private Span joined(Span other) {
      return new Span(
          maker == other.maker ? maker : ANY_MEMBER,
          Math.min(fromMillis, other.fromMillis),
          Math.max(toMillis, other.toMillis));
    }

    /** Returns what it would cost to join them: nothing or less if no id would be added. */
    private long distance(Span other) {
      long gapMillis = Math.max(fromMillis, other.fromMillis) - Math.min(toMillis, other.toMillis);
      if (maker == other.maker) {
        return gapMillis;
      }
      return maker == CALLERS || other.maker == CALLERS
          ? Long.MAX_VALUE
          : Math.max(0, gapMillis) + OTHER_MEMBER_MILLIS;
    }
  }

  /** Returns every id that is dated up to a time, with its retries. */
  static Dates upTo(long millis) {
    return new Dates(
        List.of(new Span(CALLERS, 0, millis + ROUNDING_MILLIS), new Span(ANY_MEMBER, 0, millis)));
  }

  private static long dateOf(RequestId id) {
    return Math.max(0, Math.min(id.issuedAtMillis(), LATEST_MILLIS));
  }

  boolean has(RequestId id) {
    return includes(new Span(id.member(), dateOf(id), dateOf(id)));
  }

  boolean hasRetriesOf(RequestId id) {
    return includes(Span.ofRetries(id));
  }

  private boolean includes(Span span) {
    return spans.stream().anyMatch(each -> each.includes(span));
  }

  /** Returns the latest date, or 0. */
  long latestMillis() {
    long latest = 0;
    for (Span span : spans) {
      latest = Math.max(latest, span.toMillis);
    }
    return latest;
  }

  Dates withRetriesOf(RequestId id) {
    Span span = Span.ofRetries(id);
    return includes(span)
        ? this
        : with(new Span(span.maker, span.fromMillis, span.toMillis + LEAD_MILLIS));
  }

  Dates with(Dates others) {
    Dates all = this;
    for (Span span : others.spans) {
      all = all.with(span);
    }
    return all;
  }

  private Dates with(Span added) {
    List<Span> all = new ArrayList<>(spans);
    all.add(added);
    while (all.size() > 1) {
      List<Span> nearest =
          pairsOf(all).min(Comparator.comparingLong(two -> two.get(0).distance(two.get(1)))).get();
      if (all.size() <= MOST_SPANS && nearest.get(0).distance(nearest.get(1)) > 0) {
        break;
      }
      nearest.forEach(all::remove);
      all.add(nearest.get(0).joined(nearest.get(1)));
    }
    return new Dates(List.copyOf(all));
  }

  private static Stream<List<Span>> pairsOf(List<Span> all) {
    List<List<Span>> pairs = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      for (Span earlier : all.subList(0, i)) {
        pairs.add(List.of(earlier, all.get(i)));
      }
    }
    return pairs.stream();
  }

  /** Leaves out the spans that have ended by a time. */
  Dates after(long millis) {
    return new Dates(spans.stream().filter(span -> span.toMillis > millis).toList());
  }

  /** Returns what {@link #parse} reads. It has no space. */
  String toText() {
    return spans.stream()
        .flatMap(span -> Stream.of(span.maker, span.fromMillis, span.toMillis))
        .map(number -> Long.toString(number, RADIX))
        .collect(Collectors.joining(","));
  }

  static Dates parse(String text) {
    String[] words = text.split(",", -1);
    List<Span> spans = new ArrayList<>();
    for (int i = 0; i + 2 < words.length; i += 3) {
      spans.add(
          new Span(
              Long.parseLong(words[i], RADIX),
              Long.parseLong(words[i + 1], RADIX),
              Long.parseLong(words[i + 2], RADIX)));
    }
    return new Dates(List.copyOf(spans));
  }
}
