package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where the arguments come from that history and listings of timers hand out as bytes.
 * The program decodes those itself, and must get the guards of any other read.
 */
public final class ShownArguments {
  /** Decodes one stored argument. */
  public interface Reader {
    <A> @Nullable A read(Codec<A> codec);
  }

  private record Shown(byte[] original, Reader reader) {}

  private static final WeakIdentityMap<Shown> BY_ARRAY = new WeakIdentityMap<>();

  private ShownArguments() {}

  /** Returns a copy for the program. */
  public static byte @Nullable [] show(byte @Nullable [] argument, Reader reader) {
    if (argument == null) {
      return null;
    }
    byte[] copy = argument.clone();
    BY_ARRAY.put(copy, new Shown(argument, reader));
    return copy;
  }

  /** Returns null unless this very array has been shown, and has not been changed since. */
  static @Nullable Reader readerOf(byte[] bytes) {
    Shown shown = BY_ARRAY.get(bytes);
    return shown != null && Arrays.equals(shown.original, bytes) ? shown.reader : null;
  }
}
