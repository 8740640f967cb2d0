package dev.leasehold.internal.index;

import dev.leasehold.Codec;
import dev.leasehold.store.Call;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.IndexQuery.State;
import dev.leasehold.store.Store;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One member's use of an index. It finds the stored definition that files values as this build
 * reads them. If the store has only others, it has that one built beside them, and drops them once
 * it is ready. It asks the store on the engine's thread.
 */
public final class OpenIndex {
  /** What this build's class gives. */
  public final Definition wanted;

  public final MigrationCheck migration;
  private final BooleanSupplier takesTypes;
  private final BooleanSupplier mayHoldOlder;

  /** The last plan, and what was so when it was asked for. Null until the first query. */
  private volatile @Nullable Plan plan;

  private volatile @Nullable Basis basis;

  private record Basis(boolean takesTypes, boolean mayHoldOlder) {}

  /**
   * It may run the constructors of the codec's classes.
   *
   * @param takesTypes whether every process of the cluster knows typed definitions
   * @param mayHoldOlder whether the table may have values of an earlier version than the codec's
   */
  public OpenIndex(
      Definition index, Codec<?> codec, BooleanSupplier takesTypes, BooleanSupplier mayHoldOlder) {
    this.wanted = FieldSurvey.typed(index, codec);
    if (!wanted.fitsAStore()) {
      throw new IllegalArgumentException(
          "The fields of the index %s have too many subtypes, aliases or long defaults for a store to keep"
              .formatted(index));
    }
    this.migration = new MigrationCheck(wanted, codec, mayHoldOlder);
    this.takesTypes = takesTypes;
    this.mayHoldOlder = mayHoldOlder;
  }

  /** Returns the definition with which to create the index now. */
  public Definition creatable() {
    return takesTypes.getAsBoolean() ? wanted : wanted.untyped();
  }

  /** Has the next {@link #check} list the store's definitions again. Any thread may call it. */
  public void forget() {
    plan = null;
  }

  /** Reads a page. It is of the definition that {@code query} was last given. */
  public Call read(
      Store store, Function<Definition, IndexQuery> query, Consumer<IndexQuery.Page> reply) {
    Reading reading = new Reading(store, query, reply, true);
    tend(store);
    Plan known = plan;
    reading.ask(known != null ? known : Plan.asking(creatable()));
    return reading;
  }

  /** Looks for a definition to replace or to drop, if there may be a new one. No query waits. */
  public void tend(Store store) {
    Basis now = new Basis(takesTypes.getAsBoolean(), mayHoldOlder.getAsBoolean());
    if (!now.equals(basis)) {
      basis = now;
      if (creatable().isTyped()) {
        new Reading(store, OpenIndex::nothingOf, page -> {}, false).list();
      }
    }
  }

  /**
   * Says whether the store has built the very definition that this build needs, and sees that it
   * will.
   */
  public Call check(Store store, Consumer<IndexQuery.Page> reply) {
    Reading reading = new Reading(store, OpenIndex::nothingOf, reply, false);
    Plan known = plan;
    if (known == null) {
      reading.list();
    } else {
      reading.ask(known);
    }
    return reading;
  }

  /** Returns the query that asks only whether an index is ready. */
  public static IndexQuery nothingOf(Definition index) {
    return new IndexQuery(index.name(), new byte[0], new byte[0], false, 1);
  }

  private final class Reading implements Call {
    private final Store store;
    private final Function<Definition, IndexQuery> query;
    private final Consumer<IndexQuery.Page> reply;
    private final boolean takesAny;
    private boolean hasListed;
    private boolean isCancelled;
    private Call out = () -> {};

    Reading(
        Store store,
        Function<Definition, IndexQuery> query,
        Consumer<IndexQuery.Page> reply,
        boolean takesAny) {
      this.store = store;
      this.query = query;
      this.reply = reply;
      this.takesAny = takesAny;
    }

    void list() {
      hasListed = true;
      out = store.historySettings(this::listed);
    }

    private void listed(List<HistorySetting> settings) {
      Plan made = Plan.of(creatable(), settings, mayHoldOlder.getAsBoolean());
      plan = made;
      if (made == null) {
        reply.accept(IndexQuery.Page.of(State.ABSENT));
        return;
      }
      HistorySetting present = made.target().in(settings);
      if (Definition.existingBy(present) == null) {
        // It goes on if the query is cancelled, since it may have to be taken back.
        out = () -> isCancelled = true;
        HistorySetting on = Definition.toggled(present);
        Consumer<List<HistorySetting>> check = later -> created(made, on, settings, later);
        var unused = store.setHistory(on, newest -> store.historySettings(check));
      } else {
        ask(made);
      }
    }

    /** A new definition must not bring back an index that a user has dropped meanwhile. */
    private void created(
        Plan made, HistorySetting on, List<HistorySetting> before, List<HistorySetting> after) {
      boolean isDropped =
          made.target().in(after).equals(on)
              && Plan.storedFor(wanted, before).stream()
                  .anyMatch(each -> each.wasDropped(before, after));
      if (isDropped) {
        var unused = store.setHistory(Definition.byUser(Definition.toggled(on)), newest -> {});
      }
      if (isCancelled) {
        return;
      } else if (isDropped) {
        reply.accept(IndexQuery.Page.of(State.ABSENT));
      } else {
        ask(made);
      }
    }

    void ask(Plan by) {
      ask(by, by.target(), 0);
    }

    private void ask(Plan by, Definition index, int tried) {
      out =
          store.readIndex(
              query.apply(index),
              page -> {
                if (page.state() == State.READY) {
                  if (tried == 0) {
                    dropObsolete(by);
                  }
                  reply.accept(page);
                } else if (page.state() == State.ABSENT && !hasListed) {
                  list();
                } else if (takesAny && tried < by.meanwhile().size()) {
                  ask(by, by.meanwhile().get(tried), tried + 1);
                } else {
                  reply.accept(IndexQuery.Page.of(State.BUILDING));
                }
              });
    }

    private void dropObsolete(Plan by) {
      if (!by.obsolete().isEmpty() && by.equals(plan)) {
        plan = Plan.asking(by.target());
        for (HistorySetting each : by.obsolete()) {
          var unused = store.setHistory(Definition.toggled(each), newest -> {});
        }
      }
    }

    @Override
    public void cancel() {
      out.cancel();
    }
  }
}
