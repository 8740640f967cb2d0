package dev.leasehold.server.reshape;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.List;

/** One of a group's records, as it travels. An empty value says that the record is gone. */
public record Item(byte[] key, byte[] value) {
  public static Item gone(byte[] key) {
    return new Item(key, new byte[0]);
  }

  public boolean isGone() {
    return value.length == 0;
  }

  /** Returns about how much memory it takes. */
  int bytes() {
    return 64 + key.length + value.length;
  }

  static void putAll(Buffer out, List<Item> items) {
    Wire.putList(
        out,
        items,
        (to, item) -> {
          Wire.putBytes(to, item.key);
          Wire.putBytes(to, item.value);
        });
  }

  static List<Item> getAll(Buffer in) {
    return Wire.getList(in, from -> new Item(Wire.getBytes(from), Wire.getBytes(from)));
  }
}
