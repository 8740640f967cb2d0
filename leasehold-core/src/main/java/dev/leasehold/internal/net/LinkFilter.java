package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import org.jspecify.annotations.Nullable;

/**
 * Lets a fault test drop the messages of every {@link Node} in this process, as a partition would.
 */
public final class LinkFilter {
  /** It is asked on the nodes' threads, once for each message. */
  @FunctionalInterface
  public interface Rule {
    boolean passes(Address peer, boolean outgoing);
  }

  private static volatile @Nullable Rule rule;

  private LinkFilter() {}

  /** Replaces the rule. With none, every message passes. */
  public static void set(@Nullable Rule newRule) {
    rule = newRule;
  }

  static boolean passes(Address peer, boolean outgoing) {
    Rule current = rule;
    return current == null || current.passes(peer, outgoing);
  }
}
