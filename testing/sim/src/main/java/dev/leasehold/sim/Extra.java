package dev.leasehold.sim;

import java.util.Locale;

/** What a run adds to each seed. Each is an option of {@link Main}, which says what it does. */
enum Extra {
  EXPIRY,
  HISTORY,
  FEED,
  TIMERS,
  INDEXES,
  MIRRORS,
  SAVES,
  STOP;

  String option() {
    return "--" + name().toLowerCase(Locale.ROOT);
  }
}
