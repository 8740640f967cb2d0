package dev.leasehold.internal.owner;

import dev.leasehold.Codec;
import dev.leasehold.Procedure;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.WrittenTables;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.peer.Terms;
import dev.leasehold.internal.value.Logic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The procedures that this process has registered, and those that its tables have. */
final class Procedures {
  /** After this many runs on the engine's thread, one is trusted not to hold up a caller's. */
  private static final int PROVING_RUNS = 200;

  private static final class Registered {
    final Procedure<?, ?> procedure;
    int runs;

    Registered(Procedure<?, ?> procedure) {
      this.procedure = procedure;
    }
  }

  private final OwnedKeys owned;
  private final Map<String, List<Registered>> byName = new HashMap<>();

  Procedures(List<Procedure<?, ?>> registered, OwnedKeys owned) {

    this.owned = owned;
    for (Procedure<?, ?> procedure : registered) {
      byName
          .computeIfAbsent(procedure.name(), unused -> new ArrayList<>())
          .add(new Registered(procedure));
    }
  }

  /** Whether this process has a call's code, and has opened all of its tables. */
  boolean canRun(Ask.Run run) {
    for (int i = 0; i < run.keys().size(); i++) {
      if (!owned.table(run.keys().get(i).table()).isUsable()) {
        return false;
      }
    }
    if (run.logic() != null) {
      return true;
    }
    Registered registered = find(run);
    if (registered == null) {
      return puts(run).has(run.procedure());
    }
    List<Codec<?>> codecs = new WrittenTables(owned, run.keys()).codecs();
    return run.procedure().terms().admit(registered.procedure, codecs);
  }

  /** Returns the code for a call that this process {@linkplain #canRun can run}. */
  Logic logic(Ask.Run run, boolean isOwnCall) {
    if (run.logic() != null) {
      return run.logic();
    }
    WrittenTables tables = new WrittenTables(owned, run.keys());
    Registered registered = find(run);
    Logic logic;
    if (registered == null) {
      logic = puts(run).logic(run.procedure(), run.argument());
    } else {
      registered.runs = Math.min(PROVING_RUNS, registered.runs + 1);
      logic = Logic.ofRegistered(registered.procedure, run.argument());
    }
    if (run.stamp().timer() != null) {
      logic = logic.asTimer(run.stamp().timer().setForMillis());
    }
    Terms terms = run.procedure().terms();
    if (!isOwnCall && !terms.unseen().isEmpty()) {
      logic = logic.checkedBy(cells -> terms.requireUnseenKept(cells, tables.codecs()));
    }
    return tables.settingNoHeldField(logic).living(run.livesMillis());
  }

  /** Whether a call's code may run in a turn that its caller's thread takes. */
  boolean isProven(Ask.Run run) {
    Registered registered = find(run);
    return run.logic() == null && (registered == null || registered.runs == PROVING_RUNS);
  }

  private Puts puts(Ask.Run run) {
    return owned.table(run.keys().get(0).table()).puts();
  }

  private @Nullable Registered find(Ask.Run run) {
    List<Registered> named = byName.getOrDefault(run.procedure().name(), List.of());
    for (int i = 0; i < named.size(); i++) {
      if (run.procedure().fits(named.get(i).procedure)) {
        return named.get(i);
      }
    }
    return null;
  }
}
