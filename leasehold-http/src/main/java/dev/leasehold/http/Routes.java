package dev.leasehold.http;

import dev.leasehold.Limits;
import dev.leasehold.internal.access.Token;
import dev.leasehold.internal.access.TokenList;
import dev.leasehold.internal.access.TokenTable;
import dev.leasehold.internal.wire.Text;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a request's token and its call. Rights come before all else, so that no answer tells a
 * client which tables and procedures exist beyond its own.
 */
final class Routes {
  private static final String BEARER = "Bearer ";

  /** A call, and what a {@link LeaseholdHttp.Listener} is told that it is. */
  record Admitted(String name, Call call) {}

  private final TokenTable tokens;
  private final Catalog catalog;
  private final Workers workers;

  Routes(Catalog catalog, Workers workers) {
    this.catalog = catalog;
    this.workers = workers;
    tokens = catalog.tokens;
  }

  /** Checks all that a request's head shows, so that a stranger's body is never kept. */
  CompletableFuture<Admitted> admit(HttpRequest head, Executor loop) {
    List<String> given = head.headers().getAll(HttpHeaderNames.AUTHORIZATION);
    if (given.size() != 1 || !given.get(0).regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      return CompletableFuture.failedFuture(
          Fault.UNAUTHORIZED.because("Send one header 'Authorization: Bearer SECRET'"));
    }
    String secret = given.get(0).substring(BEARER.length()).strip();
    Supplier<CompletableFuture<Token>> token = () -> find(secret);
    return token
        .get()
        .thenApplyAsync(
            found -> {
              Request request = new Request(head, found);
              Call call = route(request, token);
              request.requireNoOtherParameter();
              return new Admitted(nameOf(request), call);
            },
            loop);
  }

  /** Takes a request that has a route, so no client can make up names. */
  private static String nameOf(Request request) {
    if (!request.path.get(1).equals("tables")) {
      return request.path.get(1).equals("procedures") ? "run" : "openapi";
    }
    return switch (request.path.get(3)) {
      case "keys" -> request.method.toLowerCase(Locale.ROOT);
      case "get" -> "get-all";
      case "rankings" -> "rank";
      default -> request.path.get(3);
    };
  }

  private CompletableFuture<Token> find(String secret) {
    return tokens
        .read()
        .thenCompose(all -> usable(all, secret))
        .exceptionally(
            failure -> {
              // The client may be a stranger, and the failure may name the cluster's machines.
              throw Problem.causeOf(failure) instanceof Problem problem
                  ? problem
                  : Fault.UNAVAILABLE.because("This member cannot read the tokens now");
            });
  }

  private CompletableFuture<Token> usable(@Nullable TokenList all, String secret) {
    Token token = all == null ? null : all.find(secret);
    if (all == null || token == null) {
      throw Fault.UNAUTHORIZED.because("The secret is wrong, or its token has been withdrawn");
    }
    return tokens
        .areUsable(all)
        .thenApply(
            areUsable -> {
              if (!areUsable) {
                throw Fault.UNAUTHORIZED.because(
                    "The cluster has been restored or repaired, and no token works until an operator runs `leasehold tokens confirm`");
              }
              return token;
            });
  }

  private Call route(Request request, Supplier<CompletableFuture<Token>> token) {
    List<String> path = request.path;
    if (path.equals(List.of("v1", "openapi.json"))) {
      request.requireMethod("GET");
      return (body, loop, room) ->
          CompletableFuture.supplyAsync(
              () -> Answer.of(new OpenApi(catalog, request.token).document()), workers.callers);
    } else if (path.size() >= 4 && path.get(0).equals("v1")) {
      if (path.get(1).equals("tables")) {
        return onTable(request, path.get(2), token);
      } else if (path.get(1).equals("procedures") && path.size() == 4) {
        request.requireMethod("POST");
        return ProcedureCall.of(request, catalog, workers);
      }
    }
    throw noRoute();
  }

  private Call onTable(Request request, String table, Supplier<CompletableFuture<Token>> token) {
    switch (request.path.get(3)) {
      case "keys" -> {
        request.requireMethod("GET", "PUT", "DELETE");
        if (request.method.equals("GET")) {
          Catalog.Served<?> served = readable(request, table);
          return catalog.versions.showing(
              request, served, new KeyReads<>(served, workers).one(request, key(request)));
        }
        request.require(request.token.mayWrite(table), "write", table);
        return new KeyWrite<>(
            request, catalog.table(table), key(request), catalog.versions, workers);
      }
      case "get", "query" -> {
        if (request.path.size() > 4) {
          throw noRoute();
        }
        request.requireMethod("POST");
        Catalog.Served<?> served = readable(request, table);
        Call read =
            request.path.get(3).equals("get")
                ? new KeyReads<>(served, workers).several()
                : new QueryCall<>(served, workers);
        return catalog.versions.showing(request, served, read);
      }
      case "rankings" -> {
        if (request.path.size() < 5) {
          throw noRoute();
        }
        request.requireMethod("GET");
        request.require(request.token.mayRead(table), "read", table);
        return RankCall.of(request, catalog.ranking(table, request.path.get(4)));
      }
      case "history" -> {
        request.requireMethod("GET");
        request.require(request.token.mayReadHistory(table), "history", table);
        Catalog.Served<?> served = catalog.table(table);
        return catalog.versions.showing(
            request, served, new HistoryCall<>(request, catalog, served, key(request), workers));
      }
      case "watch" -> {
        request.requireMethod("GET");
        Catalog.Served<?> served = readable(request, table);
        String key = key(request);
        return catalog.versions.showing(
            request,
            served,
            (body, loop, room) ->
                CompletableFuture.completedFuture(
                    Answer.following(new KeyEvents<>(served, key, token, workers, room))));
      }
      default -> throw noRoute();
    }
  }

  private Catalog.Served<?> readable(Request request, String table) {
    request.require(request.token.mayRead(table), "read", table);
    return catalog.table(table);
  }

  /** A parameter may stand for the path's end, since URL libraries remove a part such as "..". */
  private static String key(Request request) {
    String key = request.path.size() > 4 ? request.path.get(4) : request.take("key");
    return checkKey(key == null ? "" : key);
  }

  static String checkKey(String key) {
    try {
      return Text.check("A key", key, Limits.MAX_KEY_BYTES);
    } catch (IllegalArgumentException e) {
      throw Fault.BAD_REQUEST.because(String.valueOf(e.getMessage()));
    }
  }

  private static Problem noRoute() {
    return Fault.NO_ROUTE.because("GET /v1/openapi.json lists the paths that this token may use");
  }
}
