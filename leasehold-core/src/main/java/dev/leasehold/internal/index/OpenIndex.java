package dev.leasehold.internal.index;

import dev.leasehold.Codec;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.version.VersionUse;
import dev.leasehold.store.Call;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.IndexQuery.State;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One member's use of an index. It finds the stored definition that files values as this build
 * reads them. If the store has only others, it has that one built beside them. It drops them once
 * its own is ready and no running build needs them. It asks the store on the engine's thread.
 */
public final class OpenIndex {
  /** While another build needs a definition, it asks again after this, and then ever less often. */
  private static final long FIRST_GAP_NANOS = 30 * Timing.SECOND_NANOS;

  private static final long LONGEST_GAP_NANOS = 1800 * Timing.SECOND_NANOS;

  /** What this build's class gives. */
  public final Definition wanted;

  public final FilingCheck filing;
  private final BooleanSupplier takesTypes;
  private final Builds builds;
  private final LongSupplier nanos;

  /** The last plan, and what was so when it was asked for. Null until the first query. */
  private volatile @Nullable Plan plan;

  private volatile @Nullable Basis basis;
  private volatile long listAgainNanos = Long.MAX_VALUE;
  private volatile long gapNanos = FIRST_GAP_NANOS;

  private record Basis(boolean takesTypes, boolean mayHoldOlder) {}

  /**
   * It may run the constructors of the codec's classes.
   *
   * @param schema the table's, if it is JSON without versions
   * @param versions the table's, if it declares any
   * @param takesTypes whether every process of the cluster knows typed definitions
   */
  public OpenIndex(
      Definition index,
      Codec<?> codec,
      @Nullable TableSchema schema,
      @Nullable VersionUse versions,
      BooleanSupplier takesTypes,
      Builds builds,
      LongSupplier nanos) {
    this.wanted = FieldSurvey.typed(index, codec);
    this.filing = new FilingCheck(wanted, new ClassView(wanted, codec, schema), versions);
    this.takesTypes = takesTypes;
    this.builds = builds;
    this.nanos = nanos;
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
    Basis now = new Basis(takesTypes.getAsBoolean(), filing.mayHoldOlder());
    if (!now.equals(basis) || nanos.getAsLong() >= listAgainNanos) {
      basis = now;
      listAgainNanos = Long.MAX_VALUE;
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
      List<Definition> stored = Plan.storedFor(wanted, settings);
      if (wanted.isTyped() || stored.stream().filter(Definition::isTyped).count() < 2) {
        follow(Plan.of(creatable(), settings), settings);
        return;
      }
      // A process with no class goes by the builds that run.
      out = () -> isCancelled = true;
      builds.ask(
          wanted,
          census -> {
            Definition used =
                census.wanted().stream()
                    .map(each -> Plan.targetAmong(stored, each))
                    .filter(stored::contains)
                    .findFirst()
                    .orElse(wanted);
            if (!isCancelled) {
              follow(Plan.of(used, settings), settings);
            }
          });
    }

    private void follow(@Nullable Plan made, List<HistorySetting> settings) {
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
                    dropOthers(by);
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

    private void dropOthers(Plan by) {
      if (by.others().isEmpty() || !by.equals(plan)) {
        return;
      }
      plan = Plan.asking(by.target());
      if (!wanted.isTyped() || !by.target().isTyped()) {
        return;
      }
      List<Definition> stored = new ArrayList<>(Plan.storedFor(wanted, by.others()));
      if (stored.stream().noneMatch(Definition::isTyped)) {
        dropAllBut(Set.of(), by.others());
        return;
      }
      stored.add(by.target());
      stored.sort(Definition.PREFERENCE);
      builds.ask(
          wanted.untyped(),
          census -> {
            Stream<Definition> needed =
                census.isWhole()
                    ? census.wanted().stream().map(each -> Plan.targetAmong(stored, each))
                    : stored.stream().filter(Definition::isTyped);
            dropAllBut(needed.map(Definition::name).collect(Collectors.toSet()), by.others());
          });
    }

    private void dropAllBut(Set<String> needed, List<HistorySetting> others) {
      for (HistorySetting each : others) {
        if (needed.contains(each.table())) {
          listAgainNanos = nanos.getAsLong() + gapNanos;
        } else {
          var unused = store.setHistory(Definition.toggled(each), newest -> {});
        }
      }
      gapNanos = Math.min(LONGEST_GAP_NANOS, 2 * gapNanos);
    }

    @Override
    public void cancel() {
      out.cancel();
    }
  }
}
