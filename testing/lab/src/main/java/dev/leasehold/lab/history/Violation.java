package dev.leasehold.lab.history;

import java.util.Locale;

/**
 * One broken promise.
 *
 * @param account what is wrong, and then a line for each record that shows it
 */
public record Violation(Kind kind, String account) {
  /** The ways in which a history can be wrong. */
  public enum Kind {
    /** An answer shows a value that no writes of the run lead to. */
    IMPOSSIBLE_VALUE,
    /** Two answers disagree on what a key held after the same number of writes. */
    FORKED_KEY,
    /** No order of a key's calls agrees both with their answers and with real time. */
    NOT_LINEARIZABLE,
    /** A write took effect more than once. */
    APPLIED_TWICE,
    /** A write took effect though its caller was told that it had not. */
    APPLIED_AFTER_NO,
    /** A write was refused though the key had the gold, or applied though it had not. */
    WRONG_DECISION,
    /** A retry got another answer than the first. */
    RETRY_DIFFERS,
    /** A transfer is in one of its keys and not in the other. */
    TORN_TRANSFER,
    /** Each key has an order, but there is none for all keys together. */
    NOT_SERIALIZABLE,
    /** The gold in the store is not what the writes add up to. */
    GOLD_NOT_CONSERVED,
    /** The store lacks a write that was acknowledged or seen. */
    LOST_WRITE,
    /** A key was not read at the end, so nothing shows that the store has its writes. */
    NO_FINAL_READ,
    /** The store accepted a commit or a claim under a superseded epoch. */
    SUPERSEDED_EPOCH,
    /** A key was granted before its last owner had released it or that owner's lease had ended. */
    EARLY_GRANT,
    /** Two members served a key at once. */
    TWO_OWNERS
  }

  @Override
  public String toString() {
    return kind.name().toLowerCase(Locale.ROOT).replace('_', ' ') + ": " + account;
  }
}
