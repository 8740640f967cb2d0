package dev.leasehold.internal.version;

import java.util.Set;

/** What a table's entry says of the fields that its earlier builds have left in its values. */
public interface EarlierBuilds {
  /** For a codec that no table has. */
  EarlierBuilds NONE = new EarlierBuilds() {};

  /**
   * Returns the paths of the added fields that a value of version 0 has, and has left unset and
   * empty.
   */
  default Set<String> unsetIn(byte[] json) {
    return Set.of();
  }

  /** Returns such a value as a build that lacks some of those would have written it. */
  default byte[] without(byte[] json, Set<String> unset) {
    return json;
  }

  /** Returns the names of the retired fields whose contents any build moves. */
  default Set<String> moved() {
    return Set.of();
  }
}
