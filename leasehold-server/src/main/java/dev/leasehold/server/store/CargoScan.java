package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.server.reshape.Cargo;
import dev.leasehold.server.reshape.Item;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A move's pass through a shard's records. They are not in the order of their keys' positions, so
 * all of them are looked at. That is done off the role's thread, and copies no unwanted value.
 */
final class CargoScan implements Cargo.Scan {
  /** A page is one step of a log, and so many records take it a few milliseconds. */
  private static final int MOST_ITEMS = 4096;

  private static final int MOST_PASSED = 32_768;

  private final Storage storage;
  private final Env env;
  private final Predicate<Key> wanted;
  private final boolean values;
  private Storage.View view;
  private byte @Nullable [] cursor = Records.KEYS;

  /** The wanted records, and the key of the next record unless the range has ended. */
  private record Sifted(List<Item> items, byte @Nullable [] next) {}

  CargoScan(Storage storage, Env env, Predicate<Key> wanted, boolean values) {
    this.storage = storage;
    this.env = env;
    this.wanted = wanted;
    this.values = values;
    this.view = storage.view();
  }

  @Override
  public void next(Consumer<List<Item>> page) {
    byte[] from = Objects.requireNonNull(cursor);
    Tasks.then(
        view.read(all -> all.pass(Records.endFrom(from), records -> sift(records, from))),
        env,
        found -> {
          boolean moreKinds = found.next == null && !Records.hasReachedAttached(from);
          cursor = moreKinds ? Records.ATTACHED : found.next;
          page.accept(found.items);
        });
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
        return new Sifted(items, key);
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
    return cursor == null;
  }

  @Override
  public byte @Nullable [] frontier() {
    return cursor;
  }

  @Override
  public void refresh() {
    view.close();
    view = storage.view();
  }

  @Override
  public void close() {
    view.close();
  }
}
