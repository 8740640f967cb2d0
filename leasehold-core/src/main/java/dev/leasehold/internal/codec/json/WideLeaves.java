package dev.leasehold.internal.codec.json;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Finds the numbers of 64 bits or more that a table's entry lists only as converted. */
public final class WideLeaves {
  private static final Set<Class<?>> HOLDERS = Set.of(OptionalLong.class, AtomicLong.class);
  private static final Set<Class<?>> NUMBERS =
      Set.of(long.class, Long.class, BigInteger.class, BigDecimal.class);

  private WideLeaves() {}

  /** Whether a place is declared as one of the JDK's holders of a long. */
  public static boolean holdsLong(Outline place) {
    return place instanceof ConvertedShape leaf && HOLDERS.contains(leaf.declared.getRawClass());
  }

  /** Whether a field is a getter's result, and declared as such a number. */
  public static boolean isComputed(Outline.Member field) {
    return field.kind().equals(Outline.COMPUTED)
        && field.value() instanceof ConvertedShape leaf
        && NUMBERS.contains(leaf.declared.getRawClass());
  }
}
