package dev.leasehold.http;

import dev.leasehold.CodecException;
import dev.leasehold.Limits;
import dev.leasehold.Page;
import dev.leasehold.Query;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a page of one of a table's indexes. It never creates one. */
record QueryCall<V>(Catalog.Served<V> served, Workers workers) implements Call {
  static final List<String> BOUNDS = List.of("atLeast", "above", "atMost", "below");

  private static final int USUAL_ITEMS = 100;
  private static final String[] FIELDS =
      Stream.concat(
              Stream.of("index", "where", "startingWith", "descending", "after", "limit"),
              BOUNDS.stream())
          .toArray(String[]::new);

  @Override
  public CompletableFuture<Answer> start(byte[] body, Executor loop, Capacity.Room room) {
    return CompletableFuture.completedFuture(body)
        .thenComposeAsync(this::ask, workers.callers)
        .handleAsync(this::answer, workers.encoders);
  }

  private CompletableFuture<Page<Page.Item<V>>> ask(byte[] body) {
    Map<?, ?> asked = Json.objectWith("The body", Json.parseBody(body), FIELDS);
    Object after = asked.get("after");
    return query(asked)
        .pageAsync(
            after == null ? null : Json.as(String.class, after, "after must be a page's next"),
            limit(asked.get("limit")));
  }

  private Query<V> query(Map<?, ?> asked) {
    String demand = "index must list the names of the index's fields";
    List<?> names = Json.as(List.class, asked.get("index"), demand);
    String[] fields =
        names.stream().map(name -> Json.as(String.class, name, demand)).toArray(String[]::new);
    Query<V> query = served.table().index(fields);
    Object where = asked.get("where");
    List<?> leading =
        where == null ? List.of() : Json.as(List.class, where, "where must be a list");
    for (int i = 0; i < leading.size(); i++) {
      query = query.where(operand(leading.get(i), fields, i));
    }
    List<BiFunction<Query<V>, Object, Query<V>>> bounding =
        List.of(Query::atLeast, Query::above, Query::atMost, Query::below);
    for (int i = 0; i < BOUNDS.size(); i++) {
      Object bound = asked.get(BOUNDS.get(i));
      if (bound != null) {
        query = bounding.get(i).apply(query, operand(bound, fields, leading.size()));
      }
    }
    Object start = asked.get("startingWith");
    if (start != null) {
      query = query.startingWith(Json.as(String.class, start, "startingWith must be a string"));
    }
    Object descending = asked.get("descending");
    return descending != null && Json.as(Boolean.class, descending, "descending is true or false")
        ? query.descending()
        : query;
  }

  /** An index tells 5 from "5", and a client knows a long only as a string. */
  private Object operand(@Nullable Object node, String[] fields, int place) {
    if (node == null || node instanceof Map || node instanceof List) {
      throw Fault.BAD_REQUEST.because("A query compares with numbers, strings and booleans");
    }
    Object stored =
        WideNumbers.operand(node, place < fields.length ? layoutOf(fields[place]) : Layout.OPAQUE);
    return stored instanceof Json.Numeral number
        ? new BigDecimal(number.text())
        : Objects.requireNonNull(stored);
  }

  /** Takes a field as {@link dev.leasehold.Table#index} does, such as {@code -wallet.gold|gold}. */
  private Layout layoutOf(String field) {
    for (String path : field.replaceFirst("^-", "").split("\\|", -1)) {
      Layout layout = served.form().layout == null ? Layout.OPAQUE : served.form().layout;
      for (String name : path.split("\\.", -1)) {
        layout = layout.inAnySubtype(name);
      }
      if (layout.sort != Layout.Sort.OPAQUE) {
        return layout;
      }
    }
    return Layout.OPAQUE;
  }

  private static int limit(@Nullable Object node) {
    return node == null
        ? USUAL_ITEMS
        : Request.count(
            "limit",
            node instanceof Json.Numeral number ? number.text() : "",
            Limits.MAX_INDEX_PAGE);
  }

  private Answer answer(Page<Page.Item<V>> page, @Nullable Throwable thrown) {
    if (thrown != null) {
      Throwable failure = Problem.causeOf(thrown);
      if (failure instanceof IllegalArgumentException) {
        throw Fault.BAD_REQUEST.because(String.valueOf(failure.getMessage()));
      } else if (failure instanceof IllegalStateException
          || failure instanceof UnsupportedOperationException) {
        throw Fault.NO_INDEX.because(String.valueOf(failure.getMessage()));
      }
      throw Problem.of(failure, true);
    }
    List<Object> items = new ArrayList<>();
    for (Page.Item<V> item : page.items()) {
      try {
        items.add(
            Json.object(
                "key", item.key(), "value", new Json.Written(served.form().json(item.value()))));
      } catch (CodecException e) {
        items.add(Json.object("key", item.key(), "undecodable", true));
      }
    }
    return Answer.of(Json.object("items", items, "next", page.next()));
  }
}
