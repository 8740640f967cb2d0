package dev.leasehold.http;

import static dev.leasehold.http.Json.object;
import static dev.leasehold.http.Schemas.fields;
import static dev.leasehold.http.Schemas.listOf;
import static dev.leasehold.http.Schemas.oneWordOf;
import static dev.leasehold.http.Schemas.text;
import static dev.leasehold.http.Schemas.type;

import dev.leasehold.History;
import dev.leasehold.Limits;
import dev.leasehold.Procedure;
import dev.leasehold.internal.access.Token;
import dev.leasehold.internal.wire.Release;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The OpenAPI document of what one token may do at this member. It names nothing else. */
final class OpenApi {
  private static final String RULES =
      """
      Escape a key as UTF-8. URL libraries remove the keys . and .. from a path, so a key may also \
      be given as ?key=KEY. An ETag stands for a value's contents, so a condition does not notice a \
      change that has been undone. A field of 64 bits also takes a number up to 2^53 - 1. One with \
      a serializer of its own keeps its numbers, and takes no larger whole one. A procedure answers \
      resultLost if it took effect and this member cannot read its result. An entry of history \
      leaves out a transaction's other keys, argument and request unless the token may read the \
      history of all its tables. In a watch, an event named problem reports a failure.""";
  private static final Object KEY =
      object("name", "key", "in", "path", "required", true, "schema", type("string"));
  private static final Object IDEMPOTENCY_KEY =
      object(
          "name",
          IdempotencyKeys.HEADER,
          "in",
          "header",
          "required",
          true,
          "description",
          IdempotencyKeys.FORMS,
          "schema",
          type("string"));
  private static final Object IF_MATCH =
      optional("If-Match", "header", type("string"), "Only if the key has this ETag");
  private static final Object IF_NONE_MATCH =
      optional("If-None-Match", "header", type("string"), "With *, only if the key has no value");
  private static final Object ETAG = object("ETag", object("schema", type("string")));

  private final Catalog catalog;
  private final Token token;
  private final Schemas schemas = new Schemas();
  private final Map<String, Map<String, @Nullable Object>> paths = new LinkedHashMap<>();
  private final Object problem;
  private @Nullable Object partner;
  private @Nullable Object query;
  private @Nullable Object places;

  OpenApi(Catalog catalog, Token token) {
    this.catalog = catalog;
    this.token = token;
    String types =
        Stream.of(Fault.values())
            .map(
                fault ->
                    "\n- %s (%d, %s): %s"
                        .formatted(
                            fault.type(), fault.status, Fault.word(fault.outcome), fault.title))
            .collect(Collectors.joining());
    Object schema =
        fields(
            List.of("type", "title", "status", "detail", "outcome", "retry"),
            "type",
            object("type", "string", "description", "One of these:\n" + types),
            "title",
            type("string"),
            "status",
            type("integer"),
            "detail",
            type("string"),
            "outcome",
            oneWordOf(words(Fault.Outcome.values())),
            "retry",
            type("boolean"),
            "code",
            type("string"),
            "firstOutcome",
            type("string"));
    problem =
        object(
            "description",
            "A failure. If retry is true, repeat the request unchanged",
            "content",
            object(Answer.PROBLEM, object("schema", schemas.named("Problem", schema))));
  }

  Map<String, @Nullable Object> document() {
    for (String name : catalog.tableNames()) {
      if (token.mayRead(name) || token.mayWrite(name) || token.mayReadHistory(name)) {
        describe(name, schemas.of(catalog.table(name).form()));
      }
    }
    catalog.procedures.forEach(this::describe);
    return object(
        "openapi", "3.0.3",
        "info", object("title", "Leasehold", "version", Release.NAME, "description", RULES),
        "security", List.of(object("token", List.of())),
        "paths", paths,
        "components",
            object(
                "securitySchemes",
                object("token", object("type", "http", "scheme", "bearer")),
                "schemas",
                schemas.components));
  }

  private void describe(String table, Object value) {
    String at = "/v1/tables/" + escaped(table);
    if (token.mayRead(table)) {
      describeReads(table, at, value);
      if (catalog.table(table).form().isJson()) {
        describeQuery(table, at, value);
      }
      catalog.rankingsOf(table).keySet().stream()
          .sorted()
          .forEach(name -> describeRanking(table + " by " + name, at + "/rankings/" + name));
    }
    if (token.mayWrite(table)) {
      Object drop =
          optional(KeyWrite.DROP, "query", type("boolean"), "Resets fields that the body lacks");
      Object done = object("description", "Applied, and durable", "headers", ETAG);
      Object version = versionOf(catalog.table(table).form());
      List<?> parameters = List.of(KEY, IDEMPOTENCY_KEY, IF_MATCH, IF_NONE_MATCH, drop, version);
      add("put", at + "/keys/{key}", "put " + table, parameters, value, "204", done);
      done = object("description", "Applied, and durable");
      parameters = List.of(KEY, IDEMPOTENCY_KEY, IF_MATCH);
      add("delete", at + "/keys/{key}", "delete " + table, parameters, null, "204", done);
    }
    if (token.mayReadHistory(table)) {
      describeHistory(table, at, value);
    }
  }

  /** A client that is made from the document must keep sending the version that it describes. */
  private static Object versionOf(ValueForm<?> form) {
    return object(
        "name",
        DeclaredVersions.HEADER,
        "in",
        "header",
        "required",
        form.isVersioned(),
        "description",
        "The declared version of the body's class",
        "schema",
        object("type", "string", "enum", List.of(form.version), "default", form.version));
  }

  private void describeReads(String table, String at, Object value) {
    Map<String, @Nullable Object> found = answer("The key's value", value);
    found.put("headers", ETAG);
    add("get", at + "/keys/{key}", "get " + table, List.of(KEY), null, "200", found);

    Map<String, @Nullable Object> names = listOf(type("string"));
    names.put("maxItems", KeyReads.MOST_KEYS);
    Object keys = schemas.named(table + " keys", fields(List.of("keys"), "keys", names));
    Object byKey = object("type", "object", "additionalProperties", value);
    Object values = schemas.named(table + " values", fields(List.of("values"), "values", byKey));
    found = answer("The keys that have a value", values);
    add("post", at + "/get", "get all " + table, List.of(), keys, "200", found);

    found =
        object(
            "description",
            "Server-sent events, each with the key's value or null",
            "content",
            object(Answer.EVENTS, object("schema", type("string"))));
    add("get", at + "/watch/{key}", "watch " + table, List.of(KEY), null, "200", found);
  }

  private void describeQuery(String table, String at, Object value) {
    if (query == null) {
      Map<String, @Nullable Object> properties =
          object(
              "index", listOf(type("string")),
              "where", listOf(object()),
              "startingWith", type("string"),
              "descending", type("boolean"),
              "after", type("string"),
              "limit", type("integer"));
      QueryCall.BOUNDS.forEach(bound -> properties.put(bound, object()));
      Map<String, @Nullable Object> schema = fields(List.of("index"));
      schema.put("properties", properties);
      query = schemas.named("Index query", schema);
    }
    Object item =
        fields(
            List.of("key"), "key", type("string"), "value", value, "undecodable", type("boolean"));
    Object items = listOf(schemas.named(table + " page item", item));
    Object page = fields(List.of("items"), "items", items, "next", type("string"));
    Object found = answer("Keys in the index's order", schemas.named(table + " page", page));
    add("post", at + "/query", "query " + table, List.of(), query, "200", found);
  }

  private void describeRanking(String name, String at) {
    if (places == null) {
      Object place =
          fields(
              List.of("rank", "key", "score"),
              "rank",
              type("integer"),
              "key",
              type("string"),
              "score",
              type("string"));
      Object list = listOf(schemas.named("Place", place));
      places =
          schemas.named(
              "Places", fields(List.of("places", "size"), "places", list, "size", type("integer")));
    }
    String most = ", up to " + Limits.MAX_INDEX_PAGE;
    Object fresh =
        optional("catch-up", "query", type("boolean"), "Waits to show every acknowledged write");
    Object from = optional("from", "query", type("integer"), "The first rank. The best is 1");
    Object limit =
        optional("limit", "query", type("integer"), RankCall.USUAL_PLACES + " places" + most);
    Object key = optional("key", "query", type("string"), "Its place, instead of from and limit");
    Object around = optional("around", "query", type("integer"), "On each side of key" + most);
    Object found = answer("The best first, and how many keys have a place", places);
    add("get", at, "rank " + name, List.of(from, limit, key, around, fresh), null, "200", found);
  }

  private void describeHistory(String table, String at, Object value) {
    if (partner == null) {
      partner =
          schemas.named(
              "Partner",
              fields(
                  List.of("table", "key", "version"),
                  "table",
                  type("string"),
                  "key",
                  type("string"),
                  "version",
                  type("string")));
    }
    Object state =
        fields(
            List.of(),
            "value",
            value,
            "expiresAt",
            text("date-time"),
            "undecodable",
            type("boolean"));
    state = schemas.named(table + " state", state);
    Object entry =
        fields(
            List.of("id", "time", "kind", "partners", "hiddenPartners", "before", "after"),
            "id",
            type("string"),
            "time",
            text("date-time"),
            "kind",
            oneWordOf(words(History.Kind.values())),
            "token",
            type("string"),
            "request",
            type("string"),
            "procedure",
            type("string"),
            "procedureVersion",
            type("integer"),
            "argument",
            object(),
            "partners",
            listOf(partner),
            "hiddenPartners",
            type("integer"),
            "before",
            state,
            "after",
            state);
    Object page =
        fields(
            List.of("entries", "since"),
            "entries",
            listOf(schemas.named(table + " history entry", entry)),
            "since",
            text("date-time"),
            "next",
            type("string"));
    List<?> parameters =
        List.of(
            KEY,
            optional("before", "query", type("string"), "The last page's next"),
            optional("limit", "query", type("integer"), "From 1 to " + HistoryCall.MOST_ENTRIES));
    Object found = answer("The newest writes first", schemas.named(table + " history", page));
    add("get", at + "/history/{key}", "history of " + table, parameters, null, "200", found);
  }

  private void describe(Catalog.Offered<?, ?> offered) {
    Procedure<?, ?> procedure = offered.procedure();
    List<List<String>> granted = token.tablesFor(procedure.name());
    if (granted.isEmpty()) {
      return;
    }
    String name = procedure.name() + " v" + procedure.version();
    Object table = oneWordOf(granted.stream().flatMap(List::stream).distinct().toList());
    Object key = fields(List.of("table", "key"), "table", table, "key", type("string"));
    Map<String, @Nullable Object> keys = listOf(schemas.named(name + " key", key));
    keys.putAll(
        object(
            "description", "Keys of these tables in this order: " + granted,
            "minItems", ProcedureCall.leastKeys(procedure),
            "maxItems", ProcedureCall.mostKeys(procedure)));
    Object call =
        offered.argument().isNone()
            ? fields(List.of("keys"), "keys", keys)
            : fields(
                List.of("keys", "argument"),
                "keys",
                keys,
                "argument",
                schemas.of(offered.argument()));
    Object result =
        fields(
            List.of(),
            "result",
            offered.result().isNone() ? null : schemas.of(offered.result()),
            "resultLost",
            type("boolean"));
    add(
        "post",
        "/v1/procedures/" + escaped(procedure.name()) + "/" + procedure.version(),
        "run " + name,
        List.of(IDEMPOTENCY_KEY, versionOf(offered.argument())),
        schemas.named(name + " call", call),
        "200",
        answer("Applied, and durable", schemas.named(name + " answer", result)));
  }

  private void add(
      String method,
      String path,
      String name,
      List<?> parameters,
      @Nullable Object body,
      String status,
      Object success) {
    String id = schemas.newName(name);
    Object operation =
        object(
            "operationId",
            Character.toLowerCase(id.charAt(0)) + id.substring(1),
            "tags",
            List.of("Leasehold"),
            "parameters",
            parameters,
            "requestBody",
            body == null ? null : object("required", true, "content", json(body)),
            "responses",
            object(status, success, "default", problem));
    paths.computeIfAbsent(path, unused -> object()).put(method, operation);
  }

  private static Map<String, @Nullable Object> answer(String description, Object schema) {
    return object("description", description, "content", json(schema));
  }

  private static Object json(Object schema) {
    return object(Answer.JSON, object("schema", schema));
  }

  private static Object optional(String name, String in, Object schema, String description) {
    return object("name", name, "in", in, "description", description, "schema", schema);
  }

  private static List<String> words(Enum<?>[] constants) {
    return Stream.of(constants).map(Fault::word).toList();
  }

  private static String escaped(String name) {
    return URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
