package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Two copies of a table's entry, far from it and from each other among the keys' positions. Values
 * on every shard rest on the entry, so it must outlive the loss of its own.
 */
public final class EntryCopies {
  private final Gate gate;
  private final TableCalls<byte[]> entries;
  private final String table;
  private final List<Copy> copies;

  EntryCopies(Gate gate, TableCalls<byte[]> entries, String table) {
    this.gate = gate;
    this.entries = entries;
    this.table = table;
    copies = namesOf(table).stream().map(Copy::new).toList();
  }

  /** Returns their keys in {@link SchemaEntry#TABLE}. Stored data depends on it. */
  public static List<String> namesOf(String table) {
    return FarKeys.from(new Key(SchemaEntry.TABLE, table), "leasehold.copy/" + table + "/");
  }

  /**
   * Gives the fullest copy, or an absent value. It fails unless it can tell which of those is so.
   */
  CompletableFuture<Value> find() {
    return copies.stream()
        .map(copy -> gate.start(entries.get(copy.name)).future)
        .reduce(
            (one, other) ->
                one.thenCombine(
                    other, (first, second) -> first.size() < second.size() ? second : first))
        .orElseThrow();
  }

  /** Puts a later copy, if there is one, back over an entry that has come from an old disk. */
  CompletableFuture<Boolean> mend(byte[] entry) {
    return find().thenCompose(copy -> putBack(copy.bytes(), entry));
  }

  /** Gives whether the copy is later. If the entry has changed meanwhile, this changes nothing. */
  private CompletableFuture<Boolean> putBack(byte @Nullable [] copy, byte[] entry) {
    return copy != null && !Arrays.equals(copy, entry) && isLater(copy, entry)
        ? gate.start(entries.compareAndSet(table, entry, copy, null))
            .future
            .thenApply(unused -> true)
        : CompletableFuture.completedFuture(false);
  }

  boolean areKept() {
    return gate.entrance.router().context.shards.areBundled();
  }

  /**
   * Brings them up to date, on the engine's thread. One shard needs them too, since an idle member
   * does not hear that another is added. Any other store loses all or nothing.
   */
  void keep(byte[] entry) {
    if (areKept()) {
      copies.forEach(copy -> copy.keep(entry));
    }
  }

  /**
   * No line or retirement ever leaves an entry. So one with all of another's lines is a later one
   * if it has more lines, changes of version or retirements.
   */
  static boolean isLater(byte[] copy, byte[] entry) {
    try {
      SchemaEntry copied = SchemaEntry.of(copy);
      SchemaEntry present = SchemaEntry.of(entry);
      Set<List<Object>> lines = linesOf(copied);
      Set<List<Object>> others = linesOf(present);
      long changes = copied.versions().changes() - present.versions().changes();
      return lines.containsAll(others)
          && changes >= 0
          && (lines.size() > others.size()
              || changes > 0
              || copied.rollout().retired().size() > present.rollout().retired().size());
    } catch (CodecException unreadable) {
      return false;
    }
  }

  private static Set<List<Object>> linesOf(SchemaEntry entry) {
    return entry.list().stream()
        .map(each -> List.<Object>of(each.path(), each.line().step(), each.line().name()))
        .collect(Collectors.toSet());
  }

  /** Of many members that hear of a change, most find it copied already. */
  private final class Copy {
    final String name;
    private byte[] wanted = {};
    private byte @Nullable [] stored;
    private boolean isBusy;

    Copy(String name) {
      this.name = name;
    }

    void keep(byte[] entry) {
      wanted = entry;
      if (isBusy || Arrays.equals(stored, entry) || !gate.isOpen()) {
        return;
      }
      isBusy = true;
      long startNanos = gate.clock.nanos();
      var unused =
          gate.start(entries.get(name))
              .future
              .thenCompose(found -> replace(found.bytes(), entry))
              .whenComplete(
                  (done, failure) -> gate.env.execute(() -> ended(entry, done, startNanos)));
    }

    private CompletableFuture<Boolean> replace(byte @Nullable [] found, byte[] entry) {
      return putBack(found, entry)
          .thenCompose(
              isLater ->
                  isLater || Arrays.equals(found, entry)
                      ? CompletableFuture.completedFuture(true)
                      : gate.start(entries.compareAndSet(name, found, entry, null))
                          .future
                          .thenApply(Puts::wasSet));
    }

    private void ended(byte[] entry, @Nullable Boolean done, long startNanos) {
      isBusy = false;
      stored = done != null && done ? entry : null;
      if (done != null) {
        keep(wanted);
      } else {
        gate.entrance
            .router()
            .context
            .timers
            .set(Timer.of(unused -> keep(wanted)), startNanos + Tuning.SLOW_SERVER_NANOS);
      }
    }
  }
}
