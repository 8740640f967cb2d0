package dev.leasehold.internal.owner;

import dev.leasehold.Procedure;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The procedures that this process has registered. */
final class Procedures {
  private final Entries entries;
  private final Map<String, List<Procedure<?, ?>>> byName = new HashMap<>();

  Procedures(List<Procedure<?, ?>> registered, Entries entries) {
    this.entries = entries;
    for (Procedure<?, ?> procedure : registered) {
      byName.computeIfAbsent(procedure.name(), unused -> new ArrayList<>()).add(procedure);
    }
  }

  /** Whether this process has a call's code, and has opened all of its tables. */
  boolean canRun(Ask.Run run) {
    for (Key key : run.keys()) {
      if (entries.codec(key.table()) == null) {
        return false;
      }
    }
    return run.logic() != null || find(run) != null;
  }

  /** Returns the code for a call that this process {@linkplain #canRun can run}. */
  Logic logic(Ask.Run run) {
    return run.logic() != null
        ? run.logic()
        : Logic.of(Objects.requireNonNull(find(run)), run.argument());
  }

  private @Nullable Procedure<?, ?> find(Ask.Run run) {
    for (Procedure<?, ?> procedure : byName.getOrDefault(run.procedure().name(), List.of())) {
      if (run.procedure().fits(procedure, run.keys().size())) {
        return procedure;
      }
    }
    return null;
  }
}
