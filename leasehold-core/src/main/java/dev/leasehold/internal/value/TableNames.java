package dev.leasehold.internal.value;

import dev.leasehold.Limits;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.store.Feeds;

/** The names under which a table can be opened. */
public final class TableNames {
  /** The reserved table of feeds' consumers. */
  public static final String CONSUMERS = "leasehold.consumers";

  /** The table of the throwaway members that warm a JVM up. It is in no real store. */
  public static final String WARM_UP = "leasehold.warm-up";

  private TableNames() {}

  /** Whether it is one of the library's own tables. */
  public static boolean isReserved(String name) {
    return name.startsWith("leasehold.");
  }

  /** Returns the name, or throws {@link IllegalArgumentException}. */
  public static String check(String name) {
    Text.check("A table's name", name, Limits.MAX_NAME_BYTES);
    if (Feeds.isFeed(name)) {
      throw new IllegalArgumentException("The name '" + name + "' is reserved for a feed");
    }
    if (name.startsWith("leasehold.index/")) {
      throw new IllegalArgumentException("The name '" + name + "' is reserved for an index");
    }
    return name;
  }
}
