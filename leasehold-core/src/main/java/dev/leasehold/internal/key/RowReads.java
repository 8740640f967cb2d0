package dev.leasehold.internal.key;

import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gets the rows that {@link UnownedWrites} needs, with no read of its own if a caller's will do. A
 * player who reconnects reads a key and then writes it, and so costs the store one read.
 *
 * <p>A row of any age is safe, since the commit names its epoch and its version.
 */
public final class RowReads {
  /** The reads that callers have at the store. */
  public interface UnderWay {
    /** Has a read of this key tell its answer to one more, or returns null if none is out. */
    @Nullable Call join(Key key, Consumer<Store.Reading> reply);
  }

  /** The kept rows may take this part of the member's memory. */
  private static final int MEMORY_SHARE = 8;

  private static final long OVERHEAD_BYTES = 256;

  private record Kept(Store.Reading reading, long untilNanos) {}

  private static final class Handed implements Call {
    private final Store.Reading reading;
    private @Nullable Consumer<Store.Reading> reply;

    Handed(Store.Reading reading, Consumer<Store.Reading> reply) {
      this.reading = reading;
      this.reply = reply;
    }

    @Override
    public void cancel() {
      reply = null;
    }
  }

  private final Context context;
  private final Map<Key, Kept> kept = new LinkedHashMap<>();
  private final Queue<Handed> handed = new ArrayDeque<>();
  private final Timer handing = Timer.of(unused -> handOut());
  private final Timer forgetting = Timer.of(this::forgetOld);
  private UnderWay underWay = (key, reply) -> null;
  private long keptBytes;

  RowReads(Context context) {
    this.context = context;
  }

  public void share(UnderWay reads) {
    underWay = reads;
  }

  /** Keeps an orphan's row for a few seconds, if there is room. */
  void keep(Key key, Store.Reading reading) {
    forget(key);
    long bytes = bytesOf(reading);
    if (!Budgets.isLarge(bytes)
        && keptBytes + bytes <= context.settings.maxMemoryBytes() / MEMORY_SHARE) {
      long untilNanos = context.now() + Tuning.ORPHANS_ROW_NANOS;
      kept.put(key, new Kept(reading, untilNanos));
      keptBytes += bytes;
      context.timers.setBy(forgetting, untilNanos);
    }
  }

  /** As {@link Store#read}, but the row may be some seconds old. */
  Call read(Key key, Consumer<Store.Reading> reply) {
    Kept row = kept.get(key);
    if (row == null) {
      Call joined = underWay.join(key, reply);
      return joined != null ? joined : context.store().read(key, reply);
    }
    forget(key);
    Handed answer = new Handed(row.reading, reply);
    handed.add(answer);
    context.timers.setBy(handing, context.now());
    return answer;
  }

  private void handOut() {
    for (Handed next = handed.poll(); next != null; next = handed.poll()) {
      if (next.reply != null) {
        next.reply.accept(next.reading);
      }
    }
  }

  /** Forgets a row whose owner may have written the key since. */
  void forgetUnlessOrphan(Key key, LongPredicate isLost) {
    Kept row = kept.get(key);
    if (row != null && !isLost.test(row.reading.owner())) {
      forget(key);
    }
  }

  void forget(Key key) {
    Kept row = kept.remove(key);
    keptBytes -= row == null ? 0 : bytesOf(row.reading);
  }

  private void forgetOld(long nowNanos) {
    kept.entrySet().stream()
        .takeWhile(each -> each.getValue().untilNanos <= nowNanos)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::forget);
    if (!kept.isEmpty()) {
      context.timers.set(forgetting, nowNanos + Tuning.SLOW_SERVER_NANOS);
    }
  }

  private static long bytesOf(Store.Reading reading) {
    byte[] value = reading.row().value();
    return OVERHEAD_BYTES + reading.row().ledger().length + (value == null ? 0 : value.length);
  }
}
