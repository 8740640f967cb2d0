package dev.leasehold.http;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Keeps a body from being taken in another declared version than its client means. A member shows
 * and takes only its build's newest version, and the same JSON may be gold in one and silver in the
 * next. A request that names none means version 0, as stored data does.
 *
 * <p>A build without versions cannot know that a later one exists. So a member notes in the cluster
 * that it is about to show a table in a version, and from then on every body must name its own.
 */
final class DeclaredVersions {
  static final String HEADER = "Leasehold-Version";

  /** The latest version that clients have been shown, by the table's name. */
  private final AsyncTable<Long> shown;

  /** Until it is, members of 0.12.0 take any body, and clients have had no header to send. */
  private final BooleanSupplier isUpgraded;

  private final Set<String> noted = ConcurrentHashMap.newKeySet();

  DeclaredVersions(Leasehold member, BooleanSupplier isUpgraded) {
    this.isUpgraded = isUpgraded;
    shown = member.table("leasehold.http-versions", Codecs.int64()).async();
  }

  /** Returns whether a request names a version, and throws if that is not the form's. */
  static boolean isNamed(Request request, ValueForm<?> form) {
    String named = request.header(HEADER);
    if (named != null && !named.equals(form.version)) {
      throw Fault.WRONG_VERSION.because(
          "This member's build has version %s, and the request's %s is %s"
              .formatted(form.version, HEADER, named));
    }
    return named != null;
  }

  /** Throws if a procedure's argument may be of another version than this build's. */
  void requireOfArgument(Request request, ValueForm<?> form) {
    if (!isNamed(request, form) && form.isVersioned() && isUpgraded.getAsBoolean()) {
      throw unnamed(form);
    }
  }

  private static Problem unnamed(ValueForm<?> form) {
    return Fault.WRONG_VERSION.because(
        ("The class has declared versions, so send the body's as the header %s, which every read"
                + " answers with. This member's build has version %s")
            .formatted(HEADER, form.version));
  }

  /** Returns a call that shows a table's values, and names their version. */
  Call showing(Request request, Catalog.Served<?> served, Call read) {
    ValueForm<?> form = served.form();
    var unused = isNamed(request, form);
    String table = served.table().name();
    return new Call() {
      @Override
      public CompletableFuture<Answer> start(byte[] body, Executor loop, Capacity.Room room) {
        CompletableFuture<Answer> answer =
            !form.isVersioned() || noted.contains(table) || !isUpgraded.getAsBoolean()
                ? read.start(body, loop, room)
                : note(table, Long.parseLong(form.version))
                    .thenComposeAsync(done -> read.start(body, loop, room), loop);
        return answer.thenApply(made -> made.with(HEADER, form.version));
      }

      @Override
      public long likelyCost() {
        return form.likelyCost();
      }
    };
  }

  private CompletableFuture<?> note(String table, long version) {
    return shown
        .get(table)
        .thenCompose(
            latest ->
                latest != null && latest >= version
                    ? CompletableFuture.completedFuture(null)
                    : shown.put(table, version))
        .handle(
            (done, failure) -> {
              if (failure != null) {
                throw Fault.UNAVAILABLE.because("This member cannot note the table's version now");
              }
              return noted.add(table);
            });
  }

  /** Fails unless a body that names no version can only be of the table's in this build. */
  CompletableFuture<?> requireNoOther(Catalog.Served<?> served) {
    if (!isUpgraded.getAsBoolean()) {
      return CompletableFuture.completedFuture(null);
    } else if (served.form().isVersioned()) {
      throw unnamed(served.form());
    }
    return shown
        .get(served.table().name())
        .thenAccept(
            latest -> {
              if (latest != null) {
                throw unnamed(served.form());
              }
            });
  }
}
