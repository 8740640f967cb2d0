package dev.leasehold.server.inspect;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Moments and lengths of time, as an operator types them. */
final class Times {
  private static final String LETTERS = "dhms";
  private static final List<Duration> UNITS =
      List.of(
          Duration.ofDays(1), Duration.ofHours(1), Duration.ofMinutes(1), Duration.ofSeconds(1));
  private static final Pattern LENGTH = Pattern.compile("([0-9]{1,9})([" + LETTERS + "])");

  private Times() {}

  static Duration length(String typed) {
    Matcher parts = LENGTH.matcher(typed.strip());
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'" + typed + "' is not a length of time; write 30d, 12h, 90m or 45s");
    }
    return UNITS.get(LETTERS.indexOf(parts.group(2))).multipliedBy(Long.parseLong(parts.group(1)));
  }

  /** Returns a length in the largest unit that divides it. */
  static String of(Duration length) {
    for (int i = 0; i < UNITS.size(); i++) {
      if (length.toMillis() % UNITS.get(i).toMillis() == 0) {
        return length.dividedBy(UNITS.get(i)) + LETTERS.substring(i, i + 1);
      }
    }
    return length.toMillis() / 1000.0 + "s";
  }

  static String millis(double millis) {
    return String.format(Locale.ROOT, "%.1f", millis);
  }

  /** A time of day needs its zone, since the operator's is seldom the player's. */
  static Instant moment(String typed) {
    if (LENGTH.matcher(typed.strip()).matches()) {
      return Instant.now().minus(length(typed));
    }
    try {
      return OffsetDateTime.parse(typed.strip().replace(' ', 'T')).toInstant();
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "'%s' is not a time. Give its date and zone, as in 2027-01-05T21:00Z or 2027-01-05T21:00+01:00, or how long ago it was, as in 90m"
              .formatted(typed),
          e);
    }
  }
}
