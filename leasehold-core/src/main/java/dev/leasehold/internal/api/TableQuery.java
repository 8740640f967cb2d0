package dev.leasehold.internal.api;

import dev.leasehold.Page;
import dev.leasehold.Query;
import dev.leasehold.internal.call.IndexCall;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.index.FilingCheck;
import dev.leasehold.internal.index.OpenIndex;
import dev.leasehold.internal.index.Selection;
import dev.leasehold.store.IndexQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A query of one of a table's indexes. */
class TableQuery<V> implements Query<V> {
  final Gate gate;
  final TableCalls<V> calls;
  final OpenIndex open;

  /** What it selects of the definition that this build wants, which has checked its arguments. */
  private final Selection selection;

  /** Makes the same selection of any other definition. */
  private final List<UnaryOperator<Selection>> steps;

  TableQuery(Gate gate, TableCalls<V> calls, OpenIndex open) {
    this(gate, calls, open, Selection.all(open.wanted), List.of());
  }

  private TableQuery(
      Gate gate,
      TableCalls<V> calls,
      OpenIndex open,
      Selection selection,
      List<UnaryOperator<Selection>> steps) {
    this.gate = gate;
    this.calls = calls;
    this.open = open;
    this.selection = selection;
    this.steps = steps;
  }

  private TableQuery<V> then(UnaryOperator<Selection> step) {
    List<UnaryOperator<Selection>> more = new ArrayList<>(steps);
    more.add(step);
    return new TableQuery<>(gate, calls, open, step.apply(selection), more);
  }

  private Selection selectionOf(Definition index) {
    Selection made = Selection.all(index);
    for (UnaryOperator<Selection> step : steps) {
      made = step.apply(made);
    }
    return made;
  }

  @Override
  public Query<V> where(Object... values) {
    TableQuery<V> narrowed = this;
    for (Object value : values) {
      Object stored = narrowed.selection.stored(calls.codec, value, false);
      narrowed = narrowed.then(all -> all.where(stored));
    }
    return narrowed;
  }

  @Override
  public Query<V> atLeast(Object value) {
    return bounded(value, true, true);
  }

  @Override
  public Query<V> above(Object value) {
    return bounded(value, true, false);
  }

  @Override
  public Query<V> atMost(Object value) {
    return bounded(value, false, true);
  }

  @Override
  public Query<V> below(Object value) {
    return bounded(value, false, false);
  }

  private Query<V> bounded(Object value, boolean isLowerBound, boolean isIncluded) {
    Object stored = selection.stored(calls.codec, value, true);
    return then(all -> all.bounded(stored, isLowerBound, isIncluded));
  }

  @Override
  public Query<V> startingWith(String text) {
    return then(all -> all.startingWith(text));
  }

  @Override
  public Query<V> descending() {
    return then(Selection::descending);
  }

  @Override
  public Page<String> keys(@Nullable String after, int limit) {
    return gate.await(keysCall(after, limit));
  }

  @Override
  public Page<Page.Item<V>> page(@Nullable String after, int limit) {
    return gate.await(pageCall(after, limit));
  }

  @Override
  public CompletableFuture<Page<String>> keysAsync(@Nullable String after, int limit) {
    return gate.async(keysCall(after, limit));
  }

  @Override
  public CompletableFuture<Page<Page.Item<V>>> pageAsync(@Nullable String after, int limit) {
    return gate.async(pageCall(after, limit));
  }

  private PreparedCall<IndexCall.Result, Page<String>> keysCall(@Nullable String after, int limit) {
    return call(after, limit, false, this::nameOf);
  }

  private PreparedCall<IndexCall.Result, Page<Page.Item<V>>> pageCall(
      @Nullable String after, int limit) {
    return call(
        after,
        limit,
        true,
        found -> new ScannedItem<>(nameOf(found), Objects.requireNonNull(found.value()), calls));
  }

  private String nameOf(IndexCall.Found found) {
    return selection.index().nameIn(found.entry());
  }

  private <T> PreparedCall<IndexCall.Result, Page<T>> call(
      @Nullable String after, int limit, boolean values, Function<IndexCall.Found, T> shown) {
    calls.table.requireAdmitted();
    IndexQuery query = selection.query(after, limit);
    Function<Definition, IndexQuery> queries =
        index -> index.equals(open.wanted) ? query : selectionOf(index).query(after, limit);
    return new PreparedCall<>(
        calls.table.name,
        "query",
        (router, done) -> new IndexCall(router, open, calls.table, queries, values, done),
        page -> {
          requireFiledAsRead(page, values);
          byte[] next = page.next();
          return new Page<>(
              page.found().stream().map(shown).toList(),
              next == null ? null : selection.cursor(next));
        });
  }

  private void requireFiledAsRead(IndexCall.Result page, boolean values) {
    if (open.filing.appliesTo(page.index())) {
      List<FilingCheck.Found> found =
          page.found().stream()
              .filter(each -> values)
              .map(
                  each -> new FilingCheck.Found(nameOf(each), Objects.requireNonNull(each.value())))
              .toList();
      open.filing.require(page.index(), page.sample(), found, gate.clock.nanos());
    }
  }
}
