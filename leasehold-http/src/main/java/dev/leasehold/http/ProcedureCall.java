package dev.leasehold.http;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.Procedure;
import dev.leasehold.RequestId;
import dev.leasehold.TableKey;
import dev.leasehold.Transaction;
import dev.leasehold.Transfer;
import dev.leasehold.internal.value.SentArguments;
import dev.leasehold.internal.value.WrongClass;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a command, a transfer or a transaction, on keys of the tables that the token's right lists.
 */
record ProcedureCall<A, R>(
    Request request, RequestId id, Catalog.Offered<A, R> offered, Catalog catalog, Workers workers)
    implements Call {
  private static final String KEYS =
      "keys must list objects such as {\"table\":\"player\",\"key\":\"ada\"}";

  private record Named(String table, String key) {}

  static Call of(Request request, Catalog catalog, Workers workers) {
    String name = request.path.get(2);
    request.require(!request.token.tablesFor(name).isEmpty(), "run", name);
    Catalog.Offered<?, ?> offered = catalog.procedure(name, request.path.get(3));
    catalog.versions.requireOfArgument(request, offered.argument());
    return new ProcedureCall<>(request, IdempotencyKeys.idOf(request), offered, catalog, workers);
  }

  static int leastKeys(Procedure<?, ?> procedure) {
    return procedure instanceof Transfer ? 2 : 1;
  }

  static int mostKeys(Procedure<?, ?> procedure) {
    return procedure instanceof Transaction ? Limits.MAX_TRANSACTION_KEYS : leastKeys(procedure);
  }

  @Override
  public long likelyCost() {
    return offered.result().likelyCost();
  }

  @Override
  public boolean writes() {
    return true;
  }

  @Override
  public CompletableFuture<Answer> start(byte[] body, Executor loop, Capacity.Room room) {
    return CompletableFuture.completedFuture(body)
        .thenComposeAsync(bytes -> run(bytes, loop), workers.callers);
  }

  private CompletableFuture<Answer> run(byte[] body, Executor loop) {
    Map<?, ?> fields = Json.objectWith("The body", Json.parseBody(body), "keys", "argument");
    List<Named> named = keysIn(fields.get("keys"));
    List<String> tables = named.stream().map(Named::table).toList();
    String name = offered.procedure().name();
    String right = name + ":" + String.join(",", tables);
    request.require(
        request.token.tablesFor(name).stream().anyMatch(granted -> covers(granted, tables)),
        "run",
        right);
    List<TableKey<?>> keys =
        named.stream()
            .<TableKey<?>>map(each -> catalog.table(each.table).table().key(each.key))
            .toList();
    boolean mayRead = tables.stream().allMatch(request.token::mayRead);
    return send(keys, argumentIn(fields))
        .handleAsync(
            (result, failure) -> {
              if (failure == null) {
                return applied(result);
              }
              if (Problem.isOfCodec(failure) && WrongClass.explains(failure)) {
                String mistake =
                    "A value that it sets is not of its table's class. Mend the right run:";
                return Fault.WRONG_TYPE.because(mistake + right).answer();
              }
              return Problem.causeOf(failure) instanceof AlreadyAppliedException
                  ? Answer.of(Json.object("resultLost", true))
                  : Problem.of(failure, mayRead).answer();
            },
            workers.forValuesOf(offered.result(), loop));
  }

  private Answer applied(@Nullable R result) {
    return Answer.of(Json.object("result", offered.result().show(result)));
  }

  private List<Named> keysIn(@Nullable Object tree) {
    List<?> all = Json.as(List.class, tree, KEYS);
    int least = leastKeys(offered.procedure());
    int most = mostKeys(offered.procedure());
    if (all.size() < least || all.size() > most) {
      throw Fault.BAD_REQUEST.because(
          "The number of keys must be " + (least == most ? "" + most : least + " to " + most));
    }
    List<Named> named =
        all.stream()
            .map(each -> Json.objectWith("Each of the keys", each, "table", "key"))
            .map(
                each ->
                    new Named(
                        Json.as(String.class, each.get("table"), KEYS),
                        Routes.checkKey(Json.as(String.class, each.get("key"), KEYS))))
            .toList();
    if (named.stream().distinct().count() < named.size()) {
      throw Fault.BAD_REQUEST.because("A key is listed twice");
    }
    return named;
  }

  /** A right's last table stands for any further keys. */
  private static boolean covers(List<String> granted, List<String> tables) {
    return tables.size() >= granted.size()
        && IntStream.range(0, tables.size())
            .allMatch(i -> tables.get(i).equals(granted.get(Math.min(i, granted.size() - 1))));
  }

  private ValueForm.@Nullable Received<A> argumentIn(Map<?, ?> fields) {
    Object tree = fields.get("argument");
    if (offered.argument().isNone()) {
      if (tree != null) {
        throw Fault.BAD_VALUE.because("This procedure takes no argument");
      }
    } else if (!fields.containsKey("argument")) {
      throw Fault.BAD_VALUE.because("This procedure needs an argument");
    }
    return tree == null ? null : offered.argument().receive(tree);
  }

  private CompletableFuture<R> send(List<TableKey<?>> keys, ValueForm.@Nullable Received<A> sent) {
    if (sent == null) {
      return call(keys, null);
    }
    String digest = offered.argument().digestIfUnsteady(sent);
    return digest == null
        ? call(keys, sent.value())
        : SentArguments.comparedAs(sent.value(), digest, () -> call(keys, sent.value()));
  }

  // The token's right vouches for the tables' types, and Java's callers may pass null too.
  @SuppressWarnings({"unchecked", "NullAway"})
  private <X, Y> CompletableFuture<R> call(List<TableKey<?>> keys, @Nullable A argument) {
    Leasehold member = catalog.member;
    Procedure<A, R> procedure = offered.procedure();
    TableKey<X> first = (TableKey<X>) keys.get(0);
    if (procedure instanceof Transaction<A, R> transaction) {
      return member.transactAsync(transaction, keys, argument, id);
    } else if (procedure instanceof Transfer<?, ?, A, R> transfer) {
      TableKey<Y> second = (TableKey<Y>) keys.get(1);
      return member.transactAsync((Transfer<X, Y, A, R>) transfer, first, second, argument, id);
    }
    return first.table().async().apply(first.key(), (Command<X, A, R>) procedure, argument, id);
  }
}
