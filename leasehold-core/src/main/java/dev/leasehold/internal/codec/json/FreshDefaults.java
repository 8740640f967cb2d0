package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Comparison;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A field that stored JSON lacks may get another default at each decoding, such as the time or a
 * random id. The stored value then says nothing about it, so a compare-and-set must not compare it.
 */
public final class FreshDefaults {
  private static final long CLOCK_TICK_NANOS = 1_100_000;

  private final JsonCodec<?> codec;

  private FreshDefaults(JsonCodec<?> codec) {
    this.codec = codec;
  }

  /**
   * Returns the stored JSON with the expected value's contents in such fields, or null if it has
   * none. Nothing that is stored is replaced, nor any default that two decodings agree on.
   */
  public static byte @Nullable [] takenFrom(byte[] expected, JsonCodec<?> codec, byte[] stored) {
    try {
      return new FreshDefaults(codec).merge(stored, expected);
    } catch (IOException e) {
      throw codec.failure("cannot be written as JSON", e);
    }
  }

  /** Waits until a default of the time in milliseconds would be another. */
  public static void awaitClockTick() {
    long untilNanos = System.nanoTime() + CLOCK_TICK_NANOS;
    for (long left = CLOCK_TICK_NANOS; left > 0; left = untilNanos - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
  }

  private byte @Nullable [] merge(byte[] stored, byte[] expected) throws IOException {
    Object first = codec.read(stored, true).value();
    if (Arrays.equals(codec.binding.write(first), stored)) {
      return null;
    }
    Node one = codec.trace(first).tree();
    Node wanted = Node.parse(expected, Map.of());
    if (!fill(Node.parse(stored, Map.of()), one, wanted, wanted)) {
      return null;
    }
    // Only a key that lacks the very field that differs waits, so that a default of
    // System.currentTimeMillis() shows that it varies.
    awaitClockTick();
    Object second = codec.read(stored, true).value();
    Node merged = Node.parse(stored, Map.of());
    return Comparison.difference(first, second, codec.keptFields) != null
            && fill(merged, one, codec.trace(second).tree(), wanted)
        ? merged.toBytes()
        : null;
  }

  /** Adds the missing fields in which two decodings differ, and returns whether there were any. */
  private boolean fill(Node stored, Node one, Node other, Node wanted) {
    boolean filled = false;
    if (stored.kind == Node.Kind.ARRAY) {
      int size = stored.children.size();
      if (one.children.size() == size
          && other.children.size() == size
          && wanted.children.size() == size) {
        for (int i = 0; i < size; i++) {
          filled |=
              fill(
                  stored.children.get(i),
                  one.children.get(i),
                  other.children.get(i),
                  wanted.children.get(i));
        }
      }
    } else if (stored.kind == Node.Kind.OBJECT) {
      BoundClass bound = codec.bound(one.type());
      Map<String, Node> present = new HashMap<>();
      stored.children.forEach(field -> present.put(bound.currentName(field.name), field));
      for (Node field : one.children) {
        Node kept = present.get(field.name);
        Node again = other.field(field.name);
        Node expected = wanted.field(field.name);
        if (again == null || expected == null) {
          continue;
        }
        if (kept != null && kept.kind != Node.Kind.NULL) {
          filled |= fill(kept, field, again, expected);
        } else if (field.digest() != again.digest()) {
          stored.children.remove(kept);
          stored.children.add(settled(field, again, expected));
          filled = true;
        }
      }
    }
    return filled;
  }

  /** Returns a default with the expected contents in just those parts of it that vary. */
  private static Node settled(Node one, Node other, Node wanted) {
    if (one.kind != Node.Kind.OBJECT) {
      return one.digest() == other.digest() ? one : wanted;
    }
    Node copy = one.emptied();
    for (Node field : one.children) {
      Node again = other.field(field.name);
      Node expected = wanted.field(field.name);
      copy.children.add(
          again == null || expected == null ? field : settled(field, again, expected));
    }
    return copy;
  }
}
