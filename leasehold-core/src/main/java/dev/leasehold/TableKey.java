package dev.leasehold;

/** A key of a table, as a transaction names it. */
public record TableKey<V>(Table<V> table, String key) {}
