package dev.leasehold.internal.inspect;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Key;

/** One key's calls and commits a second, as its owner counted them. */
public record KeyRate(Key key, long local, long forwarded, long commits) {
  public long calls() {
    return local + forwarded;
  }

  static void put(Buffer out, KeyRate rate) {
    Encodings.putKey(out, rate.key);
    out.writeLong(rate.local).writeLong(rate.forwarded).writeLong(rate.commits);
  }

  static KeyRate get(Buffer in) {
    return new KeyRate(Encodings.getKey(in), in.readLong(), in.readLong(), in.readLong());
  }
}
