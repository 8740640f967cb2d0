package dev.leasehold.http;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.internal.access.TokenList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A {@code PUT} or a {@code DELETE}. It is an {@code update} that is named by what the client has
 * sent. So its conditions hold at the commit, and every build takes a retry for the same request,
 * whatever the key holds by then and whichever fields the class has gained.
 */
final class KeyWrite<V> implements Call {
  static final String DROP = "drop-fields";

  private final Catalog.Served<V> served;
  private final String key;
  private final DeclaredVersions versions;
  private final Workers workers;
  private final RequestId id;
  private final Condition condition;
  private final boolean deletes;
  private final boolean mayDrop;
  private final boolean mayRead;
  private final boolean isVersionKnown;

  KeyWrite(
      Request request,
      Catalog.Served<V> served,
      String key,
      DeclaredVersions versions,
      Workers workers) {
    this.versions = versions;
    this.served = served;
    this.key = key;
    this.workers = workers;
    mayRead = request.token.mayRead(served.table().name());
    condition = Condition.of(request);
    // A condition would let a client guess at the value.
    request.require(mayRead || condition.isEmpty(), "read", served.table().name());
    id = IdempotencyKeys.idOf(request);
    deletes = request.method.equals("DELETE");
    String drop = deletes ? null : request.take(DROP);
    if (drop != null && !drop.matches("true|false")) {
      throw Fault.BAD_REQUEST.because(DROP + " is true or false");
    }
    mayDrop = "true".equals(drop);
    // An entity tag holds its version, and a deletion means the same in each.
    isVersionKnown =
        deletes || DeclaredVersions.isNamed(request, served.form()) || condition.namesValue();
  }

  @Override
  public boolean writes() {
    return true;
  }

  @Override
  public CompletableFuture<Answer> start(byte[] body, Executor loop, Capacity.Room room) {
    CompletableFuture<?> checked =
        isVersionKnown ? CompletableFuture.completedFuture(null) : versions.requireNoOther(served);
    return checked.thenComposeAsync(unused -> deletes ? delete(body) : put(body), workers.callers);
  }

  private CompletableFuture<Answer> delete(byte[] body) {
    if (body.length > 0) {
      throw Fault.BAD_REQUEST.because("DELETE takes no body. For a condition, send If-Match");
    }
    return ending(
        condition.isEmpty() ? served.table().async().delete(key, id) : update(changeTo(null), null),
        Answer.empty(204));
  }

  private CompletableFuture<Answer> put(byte[] body) {
    Object tree = Json.parseBody(body);
    String change = changeTo(tree);
    ValueForm.Received<V> received = served.form().receive(tree);
    Answer done = Answer.empty(204).with("etag", served.tagOf(received.value()));
    return ending(update(change, received), done);
  }

  private String changeTo(@Nullable Object tree) {
    return TokenList.sha256(
        Json.writeSorted(Arrays.asList(tree, condition.match(), condition.noneMatch(), mayDrop)));
  }

  private CompletableFuture<?> update(String change, ValueForm.@Nullable Received<V> received) {
    return served
        .table()
        .async()
        .update(
            key,
            change,
            present -> {
              requireCondition(present);
              if (received == null) {
                return null;
              }
              requireNoneDropped(received, present);
              return received.value();
            },
            id);
  }

  private void requireCondition(@Nullable V present) {
    if (condition.isEmpty()) {
      return;
    }
    String tag = present == null ? null : served.tagOf(present);
    if (!condition.meetsMatch(tag) || !condition.meetsNoneMatch(tag)) {
      throw new RefusedException(
          Fault.PRECONDITION_FAILED.name(), "Read the key again, and use a new Idempotency-Key");
    }
  }

  private void requireNoneDropped(ValueForm.Received<V> received, @Nullable V present) {
    if (mayDrop || !received.mayLeaveOut()) {
      return;
    }
    // An answer that depended on the key would let a client guess at the value.
    String loss =
        mayRead
            ? served.form().lossBy(received, present)
            : "The body may leave out a field, and this token may not read whether that is set";
    if (loss != null) {
      throw new RefusedException(
          Fault.WOULD_DROP_FIELDS.name(),
          "%s. To reset what the body lacks, add ?%s=true. Use a new Idempotency-Key"
              .formatted(loss, DROP));
    }
  }

  private CompletableFuture<Answer> ending(CompletableFuture<?> write, Answer done) {
    return write.handle(
        (unused, thrown) -> {
          Throwable failure = thrown == null ? null : Problem.causeOf(thrown);
          if (failure == null || failure instanceof AlreadyAppliedException) {
            return done;
          } else if (failure instanceof RefusedException refusal && !refusal.code().isEmpty()) {
            return Fault.valueOf(refusal.code()).because("" + refusal.getMessage()).answer();
          }
          return Problem.of(failure, mayRead).answer();
        });
  }
}
