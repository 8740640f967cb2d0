package dev.leasehold.internal.owner;

import dev.leasehold.Codec;
import dev.leasehold.Procedure;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.key.WrittenTables;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Signature;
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

    /** As it was last bound. A procedure is nearly always called on the same tables. */
    @Nullable Bound bound;

    Registered(Procedure<?, ?> procedure) {
      this.procedure = procedure;
    }
  }

  /** A procedure that this process may run, with the tables of a call's keys. */
  static final class Bound {
    final List<Codec<?>> codecs;
    private final Signature signature;
    private final WrittenTables tables;

    /** Null for one that its table has, and for code that has come with its call. */
    private final @Nullable Registered registered;

    private Bound(Signature signature, WrittenTables tables, @Nullable Registered registered) {
      this.signature = signature;
      this.tables = tables;
      this.registered = registered;
      codecs = tables.codecs();
    }

    OwnedTable table(int cell) {
      return tables.tables().get(cell);
    }

    /** The calls of one bundle share their signature, and have its terms checked once. */
    @SuppressWarnings("ReferenceEquality")
    private boolean fits(Ask.Run run) {
      if ((run.procedure() != signature && !run.procedure().isPlainlySameAs(signature))
          || run.keys().size() != codecs.size()) {
        return false;
      }
      for (int i = 0; i < codecs.size(); i++) {
        if (!table(i).name.equals(run.keys().get(i).table()) || !table(i).isUsable()) {
          return false;
        }
      }
      return true;
    }

    Logic logic(Ask.Run run, boolean isOwnCall) {
      if (run.logic() != null) {
        return run.logic();
      }
      Logic logic;
      if (registered == null) {
        logic = table(0).puts().logic(signature, run.argument());
      } else {
        registered.runs = Math.min(PROVING_RUNS, registered.runs + 1);
        logic = Logic.ofRegistered(registered.procedure, run.argument());
      }
      if (run.stamp().timer() != null) {
        logic = logic.asTimer(run.stamp().timer().setForMillis());
      }
      Terms terms = signature.terms();
      if (!isOwnCall && !terms.unseen().isEmpty()) {
        logic = logic.checkedBy(cells -> terms.requireUnseenKept(cells, codecs));
      }
      return tables.settingNoHeldField(logic).living(run.livesMillis());
    }
  }

  private final OwnedKeys owned;
  private final Map<String, List<Registered>> byName = new HashMap<>();
  private @Nullable Bound last;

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
    return bind(run) != null;
  }

  /** Returns null unless this process {@linkplain #canRun can run} the call. */
  @Nullable Bound bind(Ask.Run run) {
    if (last != null && run.logic() == null && last.fits(run)) {
      return last;
    }
    Registered registered = find(run);
    Bound earlier = registered == null ? null : registered.bound;
    if (earlier != null && run.logic() == null && earlier.fits(run)) {
      last = earlier;
      return earlier;
    }
    WrittenTables tables = new WrittenTables(owned, run.keys());
    for (int i = 0; i < run.keys().size(); i++) {
      if (!tables.tables().get(i).isUsable()) {
        return null;
      }
    }
    Bound bound = new Bound(run.procedure(), tables, registered);
    if (run.logic() != null) {
      return bound;
    }
    boolean isKnown =
        registered == null
            ? bound.table(0).puts().has(run.procedure())
            : run.procedure().terms().admit(registered.procedure, bound.codecs);
    last = isKnown ? bound : null;
    if (registered != null && isKnown) {
      registered.bound = bound;
    }
    return last;
  }

  /** Returns the procedure of a call that this process could run when it came. */
  Bound bindAgain(Ask.Run run) {
    return last != null && last.fits(run)
        ? last
        : new Bound(run.procedure(), new WrittenTables(owned, run.keys()), find(run));
  }

  /** Whether a call's code may run in a turn that its caller's thread takes. */
  boolean isProven(Ask.Run run) {
    Registered registered = find(run);
    return run.logic() == null && (registered == null || registered.runs == PROVING_RUNS);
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
