package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Scan;
import dev.leasehold.store.Store;
import org.jspecify.annotations.Nullable;

/** How a member asks one shard for its part of a {@link Store#scan}. */
public final class ScanMessages {
  private static final int SCAN_KEYS = 208;
  private static final int KEYS_SCANNED = 209;

  static final Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case SCAN_KEYS ->
                new ScanKeys(
                    new Scan(
                        Wire.getString(in),
                        Wire.getString(in),
                        getName(in),
                        Math.toIntExact(Wire.getNumber(in)),
                        in.readBoolean()),
                    RangeMap.get(in));
            case KEYS_SCANNED ->
                new KeysScanned(
                    new Scan.Page(
                        Wire.getList(
                            in,
                            from -> new Scan.Item(Wire.getString(from), Encodings.getRow(from))),
                        getName(in)));
            default -> null;
          };

  private ScanMessages() {}

  private static @Nullable String getName(Buffer in) {
    return in.readBoolean() ? Wire.getString(in) : null;
  }

  private static void putName(Buffer out, @Nullable String name) {
    out.writeBoolean(name != null);
    if (name != null) {
      Wire.putString(out, name);
    }
  }

  /** Asks for a page of the keys that this map gives the shard. */
  public record ScanKeys(Scan scan, RangeMap map) implements Message {
    @Override
    public int tag() {
      return SCAN_KEYS;
    }

    @Override
    public @Nullable Message at(Level level) {
      return level.has(Level.V0_5) || !scan.table().equals(Scan.TABLES) ? this : null;
    }

    @Override
    public void write(Buffer out) {
      Wire.putString(out, scan.table());
      Wire.putString(out, scan.prefix());
      putName(out, scan.after());
      Wire.putNumber(out, scan.limit());
      out.writeBoolean(scan.values());
      RangeMap.put(out, map);
    }
  }

  /** Answers a {@link ScanKeys}. */
  public record KeysScanned(Scan.Page page) implements Message {
    @Override
    public int tag() {
      return KEYS_SCANNED;
    }

    @Override
    public void write(Buffer out) {
      Wire.putList(
          out,
          page.items(),
          (to, item) -> {
            Wire.putString(to, item.name());
            Encodings.putRow(to, item.row());
          });
      putName(out, page.next());
    }
  }
}
