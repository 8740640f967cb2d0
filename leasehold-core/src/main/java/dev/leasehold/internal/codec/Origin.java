package dev.leasehold.internal.codec;

import dev.leasehold.CodecException;
import dev.leasehold.store.Key;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Where an incomplete value was read, and what it lacked. */
final class Origin {
  /** It is known only once the decoding has reached its table. */
  volatile @Nullable Key key;

  /** Whether its bytes have turned out to hold only fields that are unset. */
  final BooleanSupplier isWholeNow;

  private final String explanation;

  Origin(UnknownFields unknown, BooleanSupplier isWholeNow) {
    this.isWholeNow = isWholeNow;
    explanation = unknown.explanation();
  }

  boolean isIn(String table) {
    Key known = key;
    return known != null && known.table().equals(table);
  }

  /** {@code lead} is the start of a sentence that ends with the key. */
  CodecException refusal(String lead) {
    return new CodecException(
        lead + (key == null ? "a stored value" : key) + ". That holds " + explanation, null);
  }
}
