package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.server.reshape.Cargo;
import dev.leasehold.server.reshape.Item;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A move's pass through a shard's records. They are not in the order of their keys' positions, so
 * all of them are looked at. That is done off the role's thread, and copies no unwanted value.
 *
 * <p>Pages come in the order of the records, but the next few stretches are read ahead side by
 * side. That pays where few records are wanted, as in a new shard's first small share.
 */
final class CargoScan implements Cargo.Scan {
  /** A page is one step of a log, and so many records take it a few milliseconds. */
  private static final int MOST_ITEMS = 4096;

  private static final int MOST_PASSED = 32_768;

  private static final long MOST_AHEAD_BYTES = 8 << 20;

  /** What an item or a page takes on the heap, besides the records' bytes. */
  private static final int OVERHEAD_BYTES = 64;

  private final Storage storage;
  private final Env env;
  private final Predicate<Key> wanted;
  private final boolean values;
  private Storage.View view;

  /** The stretches that are left, in order. A list that has been replaced is out of use. */
  private Deque<Lane> lanes = new ArrayDeque<>();

  private byte @Nullable [] frontier = Records.KEYS;
  private @Nullable Consumer<List<Item>> waiting;

  /** The wanted records, and the key of the next record unless the stretch has ended. */
  private record Sifted(List<Item> items, long bytes, byte @Nullable [] next) {}

  private static final class Lane {
    final byte[] from;
    final byte[] to;
    final Queue<Sifted> ready = new ArrayDeque<>();
    long readyBytes;

    /** Where to read next. It is null during a read, and at the end. */
    byte @Nullable [] next;

    Lane(byte[] from, byte[] to) {
      this.from = from;
      this.to = to;
      this.next = from;
    }
  }

  CargoScan(Storage storage, Env env, Predicate<Key> wanted, boolean values) {
    this.storage = storage;
    this.env = env;
    this.wanted = wanted;
    this.values = values;
    this.view = storage.view();
    divide(Records.KEYS);
  }

  private void divide(byte[] start) {
    Deque<Lane> own = lanes;
    Tasks.then(
        view.read(records -> Stretches.between(records.borders())),
        env,
        stretches -> {
          for (var each : stretches) {
            if (KeyGaps.isBelow(start, each.to())) {
              own.add(
                  new Lane(KeyGaps.isBelow(start, each.from()) ? each.from() : start, each.to()));
            }
          }
          goOn();
        });
  }

  @Override
  public void next(Consumer<List<Item>> page) {
    waiting = page;
    env.execute(this::goOn);
  }

  private void goOn() {
    lanes.stream().limit(Storage.View.READERS).forEach(this::readAhead);
    Consumer<List<Item>> reader = waiting;
    Lane first = lanes.peek();
    if (reader == null || first == null || first.ready.isEmpty()) {
      return;
    }
    Sifted page = first.ready.remove();
    first.readyBytes -= page.bytes;
    if (page.next != null) {
      frontier = page.next;
    } else {
      lanes.remove();
      frontier = lanes.isEmpty() ? null : lanes.element().from;
    }
    waiting = null;
    reader.accept(page.items);
  }

  private void readAhead(Lane lane) {
    byte[] from = lane.next;
    if (from != null && lane.readyBytes < MOST_AHEAD_BYTES) {
      lane.next = null;
      Tasks.then(
          view.read(all -> all.pass(lane.to, records -> sift(records, from))),
          env,
          page -> {
            lane.ready.add(page);
            lane.readyBytes += page.bytes;
            lane.next = page.next;
            goOn();
          });
    }
  }

  private Sifted sift(Storage.Cursor records, byte[] from) {
    List<Item> items = new ArrayList<>();
    byte[] last = {};
    boolean takes = false;
    records.seek(from);
    for (int passed = 0, bytes = 0; ; passed++, records.next()) {
      byte[] key = records.key();
      if (key == null
          || passed >= MOST_PASSED
          || items.size() >= MOST_ITEMS
          || bytes >= Storage.PAGE_BYTES) {
        return new Sifted(items, bytes + (items.size() + 1L) * OVERHEAD_BYTES, key);
      }
      takes = isOfSameKey(key, last) ? takes : wanted.test(Records.keyOf(key));
      last = key;
      if (takes) {
        Item item = values ? new Item(key, records.value()) : Item.gone(key);
        items.add(item);
        bytes += key.length + item.value().length;
      }
    }
  }

  private static boolean isOfSameKey(byte[] key, byte[] other) {
    return key[0] == Records.KEYS[0]
        && key.length == other.length
        && Arrays.equals(key, 0, key.length - 1, other, 0, key.length - 1);
  }

  @Override
  public boolean isDone() {
    return frontier == null;
  }

  @Override
  public byte @Nullable [] frontier() {
    return frontier;
  }

  @Override
  public void refresh() {
    close();
    view = storage.view();
    divide(Objects.requireNonNull(frontier));
  }

  @Override
  public void close() {
    lanes = new ArrayDeque<>();
    view.close();
  }
}
