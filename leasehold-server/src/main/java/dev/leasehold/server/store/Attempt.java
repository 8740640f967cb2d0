package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;

/**
 * One try at a commit that spans shards.
 *
 * @param home the shard that decides it
 * @param reign the log index of the first entry of the home's leader that began it
 */
record Attempt(int home, long reign, long number) {
  void write(Buffer out) {
    Wire.putNumber(out, home);
    Wire.putNumber(out, reign);
    Wire.putNumber(out, number);
  }

  static Attempt read(Buffer in) {
    return new Attempt(Math.toIntExact(Wire.getNumber(in)), Wire.getNumber(in), Wire.getNumber(in));
  }
}
