package dev.leasehold.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one page of a table's keys that have a value. The order is the store's own, and never
 * changes.
 *
 * @param prefix what every name must start with; empty for the whole table
 * @param after the {@link Page#next} of the page before, or null for the first
 * @param limit the most keys in the page
 * @param values false if each value may be left empty
 */
public record Scan(String table, String prefix, @Nullable String after, int limit, boolean values) {
  /** The highest limit. */
  public static final int MOST_KEYS = 10_000;

  /** A store ends a page, or each shard's part of it, once it holds about this much. */
  public static final int PAGE_BYTES = 256 << 10;

  /**
   * The reserved table whose keys are the names of the others. A store may also name a table in
   * which no key has a value, and may name one twice.
   */
  public static final String TABLES = "leasehold.tables";

  public Scan {
    if (limit < 1 || limit > MOST_KEYS) {
      throw new IllegalArgumentException("A page holds 1 to " + MOST_KEYS + " keys, not " + limit);
    }
  }

  /** Returns the item of {@link #TABLES} for a table, or none if its name lacks the prefix. */
  public List<Item> tableNamed(String name) {
    return name.startsWith(prefix)
        ? List.of(new Item(name, new Row(0, 0, new byte[0], new byte[0])))
        : List.of();
  }

  /**
   * The answer. It may be short, or even empty, before the end.
   *
   * @param next the name up to which the store has looked, or null if it has reached the end
   */
  public record Page(List<Item> items, @Nullable String next) {}

  /** A key's name and its whole row. */
  public record Item(String name, Row row) {}
}
