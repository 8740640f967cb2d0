package dev.leasehold.internal.migrate;

import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.internal.call.Steps;
import dev.leasehold.store.Scan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Deletes a table's keys, in one pass. A scan does not step over those that are gone. */
public final class Clearing {
  private Clearing() {}

  /**
   * Returns how many keys it has deleted. However it ends, all of its deletes have ended before.
   *
   * @param views of one table, in the members that share the work
   * @param progress hears the count after each page
   */
  public static long of(List<? extends Table<?>> views, LongConsumer progress) {
    AtomicLong deleted = new AtomicLong();
    return Steps.take(
        "clear",
        changing -> {
          PacedWrites writes = new PacedWrites();
          try {
            deleteAll(views, writes, progress);
          } finally {
            writes.abandon();
            deleted.addAndGet(writes.changed());
            if (writes.mayHaveChanged()) {
              changing.run();
            }
          }
          return deleted.get();
        });
  }

  private static void deleteAll(
      List<? extends Table<?>> views, PacedWrites writes, LongConsumer progress) {
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    Table<?> lister = views.get(0);
    CompletableFuture<Page<String>> ahead = null;
    String after = null;
    do {
      String at = after;
      Page<String> early = ahead == null ? null : ahead.exceptionally(e -> null).join();
      Page<String> page =
          early != null ? early : Patience.with(() -> lister.keys("", at, Scan.MOST_KEYS));
      after = page.next();
      ahead = after == null ? null : lister.async().keys("", after, Scan.MOST_KEYS);
      for (String key : page.items()) {
        Table<?> view = views.get(Math.floorMod(key.hashCode(), views.size()));
        writes.add(
            new PacedWrites.Write(
                0, () -> view.async().delete(key).thenApply(unused -> true), failure::set));
      }
      progress.accept(writes.changed());
    } while (after != null && failure.get() == null);
    writes.finish();
    Throwable last = failure.get();
    if (last != null) {
      throw last instanceof RuntimeException unchecked
          ? unchecked
          : new IllegalStateException(last);
    }
  }
}
