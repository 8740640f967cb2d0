package dev.leasehold.internal.api;

import dev.leasehold.Page;
import dev.leasehold.Query;
import dev.leasehold.internal.call.IndexCall;
import dev.leasehold.internal.index.Selection;
import dev.leasehold.store.IndexQuery;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A query of one of a table's indexes. */
class TableQuery<V> implements Query<V> {
  final Gate gate;
  final TableCalls<V> calls;
  final Selection selection;

  TableQuery(Gate gate, TableCalls<V> calls, Selection selection) {
    this.gate = gate;
    this.calls = calls;
    this.selection = selection;
  }

  private Query<V> of(Selection other) {
    return new TableQuery<>(gate, calls, other);
  }

  @Override
  public Query<V> where(Object... values) {
    Selection narrowed = selection;
    for (Object value : values) {
      narrowed = narrowed.where(narrowed.stored(calls.codec, value, false));
    }
    return of(narrowed);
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
    return of(selection.bounded(stored, isLowerBound, isIncluded));
  }

  @Override
  public Query<V> startingWith(String text) {
    return of(selection.startingWith(text));
  }

  @Override
  public Query<V> descending() {
    return of(selection.descending());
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
    return new PreparedCall<>(
        calls.table.name,
        "query",
        (router, done) ->
            new IndexCall(router, selection.index(), calls.table, query, values, done),
        page -> {
          byte[] next = page.next();
          return new Page<>(
              page.found().stream().map(shown).toList(),
              next == null ? null : selection.cursor(next));
        });
  }
}
