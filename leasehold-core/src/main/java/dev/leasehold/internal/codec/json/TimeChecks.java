package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Contents;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks for times that are not stored in the JSON that a write reads back. An application's codec
 * may wrap that JSON, so the checks are made where it is decoded.
 */
public final class TimeChecks {
  private static final ThreadLocal<TimeChecks> UNDER_WAY = new ThreadLocal<>();

  private boolean doubtful;

  /** Checks whatever JSON an application's codec decodes meanwhile. */
  public <V> @Nullable V during(Supplier<@Nullable V> decoding) {
    TimeChecks outer = UNDER_WAY.get();
    UNDER_WAY.set(this);
    try {
      return decoding.get();
    } finally {
      UNDER_WAY.set(outer);
    }
  }

  /**
   * Whether the value must be read back again, since a tick of the clock may have hidden a time.
   */
  public boolean isDoubtful() {
    return doubtful;
  }

  static void check(JsonCodec<?> codec, byte[] bytes, Object decoded) {
    TimeChecks checks = UNDER_WAY.get();
    if (checks != null) {
      // The codec learns of a class's times only once something has asked for its fields.
      Contents.find(decoded, codec.keptFields, part -> false);
      checks.doubtful |= UnstoredTimes.requireNoneIn(codec, decoded, bytes);
    }
  }
}
