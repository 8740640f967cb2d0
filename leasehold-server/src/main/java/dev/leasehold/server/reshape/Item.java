package dev.leasehold.server.reshape;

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
}
