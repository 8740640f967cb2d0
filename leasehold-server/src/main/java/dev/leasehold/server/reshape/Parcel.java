package dev.leasehold.server.reshape;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.Lz4Block;
import java.util.List;
import java.util.function.Consumer;

/** Some records, compressed. They travel and are logged in this form. */
public record Parcel(int count, byte[] packed) {
  /** Any thread may call it. */
  public static Parcel of(List<Item> items) {
    Buffer plain = new Buffer(items.stream().mapToInt(Item::bytes).sum() + 1);
    for (Item item : items) {
      Wire.putBytes(plain, item.key());
      Wire.putBytes(plain, item.value());
    }
    return new Parcel(items.size(), Lz4Block.pack(plain));
  }

  public void forEach(Consumer<Item> action) {
    for (Buffer in = Lz4Block.unpack(packed); in.isReadable(); ) {
      action.accept(new Item(Wire.getBytes(in), Wire.getBytes(in)));
    }
  }

  int plainBytes() {
    return Lz4Block.plainLength(packed);
  }
}
