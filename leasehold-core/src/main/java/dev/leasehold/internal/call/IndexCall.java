package dev.leasehold.internal.call;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.index.EntryMaker;
import dev.leasehold.internal.index.FilingCheck;
import dev.leasehold.internal.index.OpenIndex;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.IndexQuery.Entry;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page of a query. It asks the store for entries, and reads a key as any read does if its
 * value is wanted or its time is up. Such a key is then placed by the value that was read.
 */
public final class IndexCall extends Inquiry<IndexCall.Result> {
  /** A page ends once its values take this much. */
  private static final int MOST_BYTES = 1 << 20;

  /** Bounds what comes at once, should values be far larger than they have been. */
  private static final int MOST_READS = 100;

  /** A shard that has just been given keys or an index is often ready within these waits. */
  private static final int MOST_WAITS = 3;

  private static final long FIRST_WAIT_NANOS = 40 * Timing.MILLISECOND_NANOS;

  /** A key's entry, and its value if that was read. */
  public record Found(byte[] entry, byte @Nullable [] value) {}

  /**
   * A page.
   *
   * @param next the entry after which the next begins, if there may be one
   * @param index the definition that has answered
   * @param sample what the index's {@link FilingCheck} has asked for, if anything
   */
  public record Result(
      List<Found> found, byte @Nullable [] next, Definition index, Scan.@Nullable Page sample) {
    /** Returns about how many bytes it holds. */
    public int size() {
      long bytes = 0;
      for (Found each : found) {
        bytes += each.entry.length + (each.value == null ? 0 : each.value.length);
      }
      for (Scan.Item item : sample == null ? List.<Scan.Item>of() : sample.items()) {
        bytes += Value.of(item.row().value()).size();
      }
      return (int) Math.min(Integer.MAX_VALUE, bytes);
    }
  }

  private final OpenIndex open;
  private final Function<Definition, IndexQuery> queries;
  private final OwnedTable table;
  private final boolean wantsValues;
  private final Map<String, Found> found = new LinkedHashMap<>();

  /** The definition that was last asked, and the query for the whole page in its terms. */
  private Definition index;

  private IndexQuery whole;
  private @Nullable EntryMaker maker;

  /**
   * Why the query does not fit that definition. Only a process without the class finds out here.
   */
  private @Nullable IllegalArgumentException misfit;

  /** The store's last answer, and how many of its entries have been taken up. */
  private IndexQuery.Page part = IndexQuery.Page.of(IndexQuery.State.READY);

  private int taken;
  private int reads;
  private long valueBytes;
  private int waits;

  /** {@code queries} must not throw for the definition that the build wants. */
  public IndexCall(
      Router router,
      OpenIndex open,
      OwnedTable table,
      Function<Definition, IndexQuery> queries,
      boolean wantsValues,
      Completion<Result> completion) {
    super(router, new Key(table.name, "*"), Waits.STORE, completion);
    this.open = open;
    this.table = table;
    this.queries = queries;
    this.index = open.wanted;
    this.whole = queries.apply(index);
    this.wantsValues = wantsValues;
  }

  @Override
  long bytes() {
    return wantsValues ? Math.min(MOST_BYTES, (long) whole.limit() * table.likelyBytes()) : 0;
  }

  @Override
  void attempt() {
    if (!router.context.hasStore()) {
      router.backOff(this);
    } else if (router.context.store().keepsIndexes()) {
      asked = open.read(router.context.store(), this::restOf, this::heard);
    } else {
      fail(new UnsupportedOperationException("This store cannot keep indexes"));
    }
  }

  private IndexQuery restOf(Definition stored) {
    if (misfit != null || !stored.equals(index)) {
      try {
        whole = queries.apply(stored);
        misfit = null;
      } catch (IllegalArgumentException e) {
        misfit = e;
        return OpenIndex.nothingOf(stored);
      }
      index = stored;
      maker = null;
    }
    byte[] next = part.next();
    return next == null ? whole : whole.after(next, whole.limit() - found.size());
  }

  private void heard(IndexQuery.Page page) {
    if (router.context.isAbandoned()) {
      return;
    }
    asked = null;
    if (page.state() == IndexQuery.State.READY && misfit != null) {
      fail(misfit);
    } else if (page.state() == IndexQuery.State.READY && isTheAnswer(page)) {
      List<Found> all = new ArrayList<>(page.entries().size());
      page.entries().forEach(entry -> all.add(new Found(entry.bytes(), null)));
      answer(all, page.next());
    } else if (page.state() == IndexQuery.State.READY) {
      part = page;
      taken = 0;
      takeUp();
    } else if (page.state() == IndexQuery.State.BUILDING && waits < MOST_WAITS) {
      router.pause(this, FIRST_WAIT_NANOS << waits++);
    } else if (page.state() == IndexQuery.State.BUILDING) {
      fail(new NotAppliedException("The index " + index + " is being built. Ask again later"));
    } else {
      fail(new IllegalStateException("There is no index " + index + ". Create it first"));
    }
  }

  /** Most pages of keys are the store's first answer as it is. */
  private boolean isTheAnswer(IndexQuery.Page page) {
    long dueMillis = router.context.env.clock().expiryMillis();
    return !wantsValues
        && found.isEmpty()
        && (page.next() == null || page.entries().size() == whole.limit())
        && page.entries().stream().noneMatch(entry -> isDue(entry, dueMillis));
  }

  private static boolean isDue(Entry entry, long dueMillis) {
    return entry.expiresMillis() != 0 && entry.expiresMillis() <= dueMillis;
  }

  private void fail(RuntimeException failure) {
    router.end(this);
    completion.fail(failure);
  }

  /** Goes through the entries, with no more reads out than the page is likely to have room for. */
  private void takeUp() {
    long dueMillis = router.context.env.clock().expiryMillis();
    reads++;
    for (long likely = valueBytes; taken < part.entries().size() && likely < MOST_BYTES; ) {
      Entry entry = part.entries().get(taken++);
      byte[] bytes = entry.bytes();
      String name = index.nameIn(bytes);
      if (wantsValues || isDue(entry, dueMillis)) {
        likely += Math.max(table.likelyBytes(), MOST_BYTES / MOST_READS);
        read(name);
      } else {
        found.put(name, new Found(bytes, null));
      }
    }
    readEnded();
  }

  private void read(String name) {
    reads++;
    Completion<Value> done =
        Completion.of(
            value -> {
              if (!hasEnded()) {
                place(name, value);
                readEnded();
              }
            },
            () -> {
              if (!hasEnded()) {
                fail(
                    new NotAppliedException("The query could not read " + table.name + "/" + name));
              }
            });
    router.start(new ReadCall(router, new Key(table.name, name), table, done), deadlineNanos);
  }

  private void place(String name, Value value) {
    if (maker == null) {
      maker = new EntryMaker(List.of(index));
    }
    byte[] entry = maker.read(value.bytes()).entry(0, name.getBytes(StandardCharsets.UTF_8));
    if (entry != null && whole.covers(entry)) {
      found.put(name, new Found(entry, wantsValues ? value.bytes() : null));
      valueBytes += wantsValues ? value.size() : 0;
    }
  }

  private void readEnded() {
    if (--reads > 0 || hasEnded()) {
      return;
    }
    boolean mustEnd =
        valueBytes >= MOST_BYTES || router.context.now() > deadlineNanos - timeoutNanos() / 2;
    if (taken < part.entries().size()) {
      if (mustEnd) {
        end(part.entries().get(taken - 1).bytes());
      } else {
        takeUp();
      }
    } else if (mustEnd || part.next() == null || found.size() >= whole.limit()) {
      end(part.next());
    } else {
      attempt();
    }
  }

  private void end(byte @Nullable [] next) {
    List<Found> page = new ArrayList<>(found.values());
    page.sort(Comparator.comparing(Found::entry, whole.order()));
    answer(page, next);
  }

  private void answer(List<Found> page, byte @Nullable [] next) {
    Scan sample =
        open.filing.appliesTo(index) ? open.filing.nextSample(router.context.now()) : null;
    if (sample == null) {
      succeed(new Result(page, next, index, null));
      return;
    }
    Consumer<Scan.Page> sampled =
        values -> {
          if (!router.context.isAbandoned()) {
            succeed(new Result(page, next, index, values));
          }
        };
    asked = router.context.store().scan(sample, sampled);
  }
}
