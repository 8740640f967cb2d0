package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.reshape.Cargo;
import dev.leasehold.server.reshape.Item;
import dev.leasehold.server.reshape.Parcel;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A move's pass through a shard's records. They are not in the order of their keys' positions, so
 * all of them are looked at. Several stretches are read, sifted and packed side by side, off the
 * role's thread, and no unwanted value is copied.
 */
final class CargoScan implements Cargo.Scan {
  /** So many records take the target's log a few milliseconds. */
  private static final int MOST_ITEMS = 8192;

  /** A page that keeps little may still read large records, and must not pass for a hung disk. */
  private static final long LONGEST_PAGE_NANOS = Timing.SECOND_NANOS;

  private final Storage storage;
  private final Env env;
  private final Predicate<Key> wanted;
  private final boolean values;
  private Storage.View view;

  /** The stretches that are left, by their ends. */
  private final NavigableMap<byte[], Lane> left = new TreeMap<>(Arrays::compareUnsigned);

  /** Whether those follow the storage's files yet. */
  private boolean divided;

  private int reading;

  /** The wanted records, and the key of the next record unless the stretch has ended. */
  private record Sifted(Parcel parcel, int passed, byte @Nullable [] next) {}

  private static final class Lane {
    byte[] from;
    final byte[] to;
    boolean busy;

    Lane(byte[] from, byte[] to) {
      this.from = from;
      this.to = to;
    }
  }

  /** Takes an earlier scan's {@link #rest}, or nothing for all records. */
  CargoScan(Storage storage, Env env, Predicate<Key> wanted, boolean values, byte[] rest) {
    this.storage = storage;
    this.env = env;
    this.wanted = wanted;
    this.values = values;
    this.view = storage.view();
    this.divided = rest.length > 0;
    if (divided) {
      Wire.getList(new Buffer(rest), in -> new Lane(Wire.getBytes(in), Wire.getBytes(in)))
          .forEach(lane -> left.put(lane.to, lane));
    } else {
      divide(List.of());
    }
  }

  private void divide(List<byte[]> borders) {
    left.clear();
    Stretches.between(borders)
        .forEach(each -> left.put(each.to(), new Lane(each.from(), each.to())));
  }

  @Override
  public boolean canRead() {
    return reading < (divided ? Math.min(Storage.View.READERS, left.size()) : 1);
  }

  @Override
  public void read(ObjIntConsumer<Parcel> page) {
    reading++;
    if (!divided) {
      Tasks.then(
          view.read(Storage.Frozen::borders),
          env,
          borders -> {
            reading--;
            divided = true;
            divide(borders);
            page.accept(Parcel.of(List.of()), 0);
          });
      return;
    }
    Lane lane = left.values().stream().filter(each -> !each.busy).findFirst().orElseThrow();
    byte[] from = lane.from;
    lane.busy = true;
    Tasks.then(
        view.read(all -> all.pass(lane.to, records -> sift(records, from))),
        env,
        sifted -> {
          reading--;
          lane.busy = false;
          if (sifted.next == null) {
            left.remove(lane.to);
          } else {
            lane.from = sifted.next;
          }
          page.accept(sifted.parcel, sifted.passed);
        });
  }

  private Sifted sift(Storage.Cursor records, byte[] from) {
    List<Item> items = new ArrayList<>();
    byte[] last = {};
    boolean takes = false;
    records.seek(from);
    long endNanos = env.clock().nanos() + LONGEST_PAGE_NANOS;
    for (int passed = 0, bytes = 0; ; passed++, records.next()) {
      byte[] key = records.key();
      if (key == null
          || passed >= MOST_PASSED
          || items.size() >= MOST_ITEMS
          || bytes >= Storage.PAGE_BYTES
          || (passed > 0 && env.clock().nanos() >= endNanos)) {
        return new Sifted(Parcel.of(items), passed, key);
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
    return left.isEmpty();
  }

  @Override
  public boolean willRead(byte[] recordKey) {
    Map.Entry<byte[], Lane> lane = left.higherEntry(recordKey);
    return lane != null && !KeyGaps.isBelow(recordKey, lane.getValue().from);
  }

  @Override
  public byte[] rest() {
    return Wire.toBytes(
        out ->
            Wire.putList(
                out,
                left.values(),
                (to, lane) -> {
                  Wire.putBytes(to, lane.from);
                  Wire.putBytes(to, lane.to);
                }));
  }

  @Override
  public void refresh() {
    if (!isDone()) {
      view.close();
      view = storage.briefView();
    }
  }

  @Override
  public void close() {
    view.close();
  }
}
