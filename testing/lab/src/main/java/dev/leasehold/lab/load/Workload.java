package dev.leasehold.lab.load;

import java.util.Locale;

/** The kinds of traffic. docs/internals/lab.md describes each. */
public enum Workload {
  TIDEWATER(0.85, 0.2, 0),
  PINGPONG(0.85, 0.6, 0),
  ROAMING(0.85, 0.2, 0),
  UNSTICKY(0.7, 1, 0),
  TRADES(0.85, 0.2, 0.5),
  LOGINS(0.85, 0.2, 0),
  CATALOGUE(0.85, 0.2, 0),
  HOTKEY(0, 1, 0),
  HOTBANK(0, 0, 1),
  TWOBANKS(0, 1, 1),
  SAVES(0, 0, 0),
  MARKET(0, 1, 1),
  MARKET_FLAT(0, 1, 1),
  MARKETS(0, 1, 1),
  MARKET_SHIFTING(0, 1, 1),
  MARKET_MIXED(0.5, 1, 0.8);

  static final int CATALOGUE_KEYS = 100;

  /** The share of operations that are reads. */
  public final double reads;

  /** The share of operations on keys that have no home process. */
  final double shared;

  /** The share of writes that are transfers. */
  final double transfers;

  Workload(double reads, double shared, double transfers) {
    this.reads = reads;
    this.shared = shared;
    this.transfers = transfers;
  }

  public boolean hasTransfers() {
    return transfers > 0;
  }

  boolean isMarket() {
    return switch (this) {
      case MARKET, MARKET_FLAT, MARKETS, MARKET_SHIFTING, MARKET_MIXED -> true;
      default -> false;
    };
  }

  /** Whether it has transfers, or most of its writes go to keys that many members use. */
  public boolean isContended() {
    return hasTransfers() || shared > 0.5;
  }

  /** Returns how many keys, beyond its players and banks, it needs for that many operations. */
  public int extraKeys(long operations) {
    return switch (this) {
      case LOGINS -> Math.toIntExact((long) (operations * Traffic.LOGIN_SHARE) + Short.MAX_VALUE);
      case CATALOGUE -> CATALOGUE_KEYS;
      default -> 0;
    };
  }

  /** Returns the fewest such keys that it can run with. Players who have left then log in again. */
  public int leastExtraKeys(int members) {
    return this == LOGINS ? members : extraKeys(0);
  }

  /**
   * Whether each member uses only its own players, and all of them evenly. Skewed players would
   * soon have paid all of their gold into the hot bank, and skewed saves would share commits.
   */
  boolean isEven() {
    return this == HOTBANK || this == SAVES;
  }

  /**
   * Returns the most calls that a member leaves unanswered; further operations are shed. Saves are
   * offered faster than the store can take them, and a longer queue would only make them time out.
   */
  public int maxInFlight() {
    return this == SAVES ? 4_000 : 50_000;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
