package dev.leasehold.internal.migrate;

import dev.leasehold.CodecException;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.migrate.ClusterAccess.Item;
import dev.leasehold.internal.version.Conversion;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionMark;
import dev.leasehold.internal.version.Versions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes over a subject's items, and replaces each that is in another version by what a member
 * makes of it. A write does nothing if its item has changed since it was read, so a pass can be
 * broken off or repeated at any time, and the game's own writes always win.
 */
final class Sweep {
  private static final int BATCHES_AT_ONCE = 4;
  private static final int BATCH_ITEMS = 1000;
  private static final int BATCH_BYTES = 512 << 10;
  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ClusterAccess cluster;
  private final Subject subject;
  private final Migrator.Order order;
  private final Converters converters;

  /** Null unless this is a dry run that also tries the way back. */
  private final @Nullable Converters back;

  private final PacedWrites writes = new PacedWrites();
  private long reportedNanos = Clock.SYSTEM.nanos();

  Sweep(ClusterAccess cluster, Subject subject, Migrator.Order order, @Nullable Converters back) {
    this.cluster = cluster;
    this.subject = subject;
    this.order = order;
    this.back = back;
    Versions stored = cluster.versionsOf(subject);
    int to = order.version();
    converters =
        stored.oldest() < to && stored.newest() <= to
            ? new Converters(cluster, subject, to, users -> users.raisers(stored.oldest(), to))
            : new Converters(cluster, subject, to);
  }

  /** Whether any of its writes may have been applied. */
  boolean mayHaveWritten() {
    return writes.mayHaveChanged();
  }

  /** Returns how many items all passes have replaced. */
  long converted() {
    return writes.changed();
  }

  /**
   * Makes one pass. Since events cannot be converted, it ends at the first of another version,
   * unless it is to try their functions.
   */
  Tally pass() {
    confirm();
    Tally tally = new Tally();
    Queue<CompletableFuture<Void>> batches = new ArrayDeque<>();
    ExecutorService threads =
        Executors.newFixedThreadPool(BATCHES_AT_ONCE, task -> Daemons.of("leasehold-sweep", task));
    try {
      cluster.read(
          subject,
          page -> {
            List<List<Item>> due = dueIn(page, tally);
            if (subject.kind() == Subject.Kind.TOPIC && back == null) {
              return due.isEmpty();
            }
            for (List<Item> batch : due) {
              batches.add(CompletableFuture.runAsync(() -> convert(batch, tally), threads));
              awaitAllBut(BATCHES_AT_ONCE, batches);
            }
            reportIfDue(tally);
            return true;
          });
      awaitAllBut(0, batches);
      writes.finish();
      return tally;
    } finally {
      threads.shutdownNow();
      writes.abandon();
    }
  }

  private static void awaitAllBut(int most, Queue<CompletableFuture<Void>> batches) {
    try {
      while (batches.size() > most) {
        batches.remove().join();
      }
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void confirm() {
    if (!order.isDryRun()) {
      Migrator.requireWritten(cluster.confirm(subject, order.version()), subject, order.version());
    }
  }

  private void reportIfDue(Tally tally) {
    if (Clock.SYSTEM.nanos() - reportedNanos < REPORT_NANOS) {
      return;
    }
    reportedNanos = Clock.SYSTEM.nanos();
    confirm();
    order
        .progress()
        .accept(
            "%s read, %d converted."
                .formatted(Tally.counted(tally.seen(), subject.items()), converted()));
  }

  /** Returns the items of other versions, in batches. */
  private List<List<Item>> dueIn(List<Item> page, Tally tally) {
    List<List<Item>> batches = new ArrayList<>();
    List<Item> batch = List.of();
    long bytes = BATCH_BYTES;
    for (Item item : page) {
      try {
        int version = VersionMark.versionOfAny(item.bytes());
        tally.saw(version);
        if (version == order.version()) {
          continue;
        }
      } catch (CodecException brokenMark) {
        tally.fails(item.name(), String.valueOf(brokenMark.getMessage()));
        continue;
      }
      if (bytes >= BATCH_BYTES || batch.size() == BATCH_ITEMS) {
        batch = new ArrayList<>();
        batches.add(batch);
        bytes = 0;
      }
      batch.add(item);
      bytes += item.bytes().length;
    }
    return batches;
  }

  private void convert(List<Item> batch, Tally tally) {
    List<Conversion> conversions = ask(converters, batch.stream().map(Item::bytes).toList());
    if (back != null) {
      conversions = withWayBack(back, batch, conversions);
    }
    List<Item> losing = new ArrayList<>();
    List<PacedWrites.Write> due = new ArrayList<>();
    for (int i = 0; i < batch.size(); i++) {
      Item item = batch.get(i);
      byte[] bytes = conversions.get(i).bytes();
      String problem = conversions.get(i).problem();
      if (bytes == null) {
        tally.fails(item.name(), problem);
      } else if (!problem.isEmpty() && (order.isDryRun() || order.saver() == null)) {
        tally.loses(item.name(), problem);
      } else {
        losing.addAll(problem.isEmpty() ? List.of() : List.of(item));
        tally.canConvert();
        due.add(
            new PacedWrites.Write(
                bytes.length,
                () -> Objects.requireNonNull(item.rewrite()).apply(bytes),
                failure -> tally.fails(item.name(), String.valueOf(failure.getMessage()))));
      }
    }
    if (!losing.isEmpty()) {
      Objects.requireNonNull(order.saver()).accept(subject, losing);
    }
    if (!order.isDryRun()) {
      due.forEach(writes::add);
    }
  }

  private List<Conversion> withWayBack(Converters down, List<Item> batch, List<Conversion> raised) {
    List<byte[]> values = new ArrayList<>();
    for (int i = 0; i < batch.size(); i++) {
      values.add(Objects.requireNonNullElse(raised.get(i).bytes(), batch.get(i).bytes()));
    }
    List<Conversion> all = new ArrayList<>(ask(down, values));
    for (int i = 0; i < all.size(); i++) {
      all.set(i, raised.get(i).bytes() == null ? raised.get(i) : all.get(i));
    }
    return all;
  }

  /** The last member with the migration may be restarting. */
  private List<Conversion> ask(Converters members, List<byte[]> values) {
    return Patience.with(
        () ->
            members
                .convert(values)
                .orElseThrow(() -> Migrator.noMemberHas(subject, order.version())));
  }
}
