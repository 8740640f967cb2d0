package dev.leasehold.internal.schema;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The facts that a member's tables state, each kept once however many tables state it. Any thread
 * may ask.
 */
final class TableIndex<F> {
  private final Map<F, Set<TableSchema>> tablesByFact = new LinkedHashMap<>();
  private final Map<TableSchema, Set<F>> factsByTable = new HashMap<>();
  private volatile Set<F> facts = Set.of();

  /** Replaces what one table states. */
  synchronized void put(TableSchema table, Set<F> stated) {
    Set<F> before = stated.isEmpty() ? factsByTable.remove(table) : factsByTable.put(table, stated);
    for (F fact : before == null ? Set.<F>of() : before) {
      tablesByFact.computeIfPresent(
          fact, (same, tables) -> tables.remove(table) && tables.isEmpty() ? null : tables);
    }
    for (F fact : stated) {
      tablesByFact.computeIfAbsent(fact, unused -> new LinkedHashSet<>()).add(table);
    }
    if (!facts.equals(tablesByFact.keySet())) {
      facts = Collections.unmodifiableSet(new LinkedHashSet<>(tablesByFact.keySet()));
    }
  }

  /** Returns those that any table states now. The set never changes. */
  Set<F> facts() {
    return facts;
  }

  /** Visits the tables that state a fact. */
  synchronized void forEach(F fact, Consumer<TableSchema> visit) {
    tablesByFact.getOrDefault(fact, Set.of()).forEach(visit);
  }
}
