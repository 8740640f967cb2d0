package dev.leasehold.server.coordinator;

import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.server.reshape.Cargo;
import dev.leasehold.server.reshape.Item;
import dev.leasehold.server.reshape.Parcel;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What moves with a partition's keys: each one's owner and epoch, the last epoch that was granted,
 * and who has expired.
 */
final class DirectoryCargo implements Cargo {
  private static final int KEYS_PER_PAGE = 2000;

  private final DirectoryTable table;
  private final Executor later;

  DirectoryCargo(DirectoryTable table, Executor later) {
    this.table = table;
    this.later = later;
  }

  private static Item itemOf(Key key, @Nullable Placement placement) {
    byte[] recordKey = Wire.toBytes(out -> Encodings.putKey(out, key));
    return placement == null
        ? Item.gone(recordKey)
        : new Item(
            recordKey,
            Wire.toBytes(
                out -> {
                  Member.put(out, placement.owner());
                  Wire.putNumber(out, placement.epoch());
                }));
  }

  @Override
  public Key keyOf(byte[] recordKey) {
    return Encodings.getKey(new Buffer(recordKey));
  }

  @Override
  public void put(Item item) {
    Buffer in = new Buffer(item.value());
    table.set(
        keyOf(item.key()),
        item.isGone() ? null : new Placement(Member.get(in), Wire.getNumber(in), false));
  }

  @Override
  public byte[] floors() {
    return Wire.toBytes(
        out -> {
          Wire.putNumber(out, table.lastEpoch());
          table.roster().write(out);
        });
  }

  @Override
  public void adopt(byte[] floors, RangeMap before) {
    Buffer in = new Buffer(floors);
    table.raise(Wire.getNumber(in), Roster.get(in));
  }

  /** A partition is never started again empty by itself: the whole coordinator is rebuilt. */
  @Override
  public boolean isBlank() {
    return false;
  }

  @Override
  public Scan scan(Predicate<Key> wanted, byte[] rest) {
    return new LiveScan(wanted);
  }

  @Override
  public void watch(@Nullable Consumer<Item> watcher) {
    table.watcher =
        watcher == null ? null : (key, placement) -> watcher.accept(itemOf(key, placement));
  }

  @Override
  public boolean isUnsettled(Predicate<Key> keys) {
    return false;
  }

  @Override
  public boolean owesOutcomes() {
    return false;
  }

  /** Reads each segment as it is at that moment, so no page brings an old value. */
  private final class LiveScan implements Scan {
    private final Predicate<Key> wanted;
    private int segment;
    private boolean reading;

    LiveScan(Predicate<Key> wanted) {
      this.wanted = wanted;
    }

    @Override
    public boolean canRead() {
      return !reading && !isDone();
    }

    @Override
    public void read(ObjIntConsumer<Parcel> page) {
      reading = true;
      later.execute(
          () -> {
            reading = false;
            page.accept(Parcel.of(read()), KEYS_PER_PAGE);
          });
    }

    private List<Item> read() {
      List<Item> items = new ArrayList<>();
      int[] seen = {0};
      while (!isDone() && seen[0] < KEYS_PER_PAGE) {
        table.forEachIn(
            segment++,
            (key, placement) -> {
              seen[0]++;
              if (wanted.test(key)) {
                items.add(itemOf(key, placement));
              }
            });
      }
      return items;
    }

    @Override
    public boolean isDone() {
      return segment == KeyTable.SEGMENTS;
    }

    @Override
    public boolean willRead(byte[] recordKey) {
      return false;
    }

    /** Replicas have their keys in different segments. */
    @Override
    public byte[] rest() {
      return new byte[0];
    }

    @Override
    public void refresh() {}

    @Override
    public void close() {
      segment = KeyTable.SEGMENTS;
    }
  }
}
