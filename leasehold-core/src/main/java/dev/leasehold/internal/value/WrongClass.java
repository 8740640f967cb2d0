package dev.leasehold.internal.value;

import dev.leasehold.CodecException;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Marks the failure of a write that has set an object which its table's codec cannot cast. A
 * procedure's class of values is erased, so only a codec can find that it is another.
 */
public final class WrongClass extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MOST_CAUSES = 10;

  private WrongClass() {
    super("The value that was set is not of its table's class", null, false, false);
  }

  /** Takes the failure to encode what was set, and marks it if a cast has caused it. */
  static CodecException markIfCast(CodecException failure) {
    if (causesOf(failure).anyMatch(ClassCastException.class::isInstance)) {
      failure.addSuppressed(new WrongClass());
    }
    return failure;
  }

  /** Whether a failure or one of its causes has the mark. */
  public static boolean explains(Throwable failure) {
    return causesOf(failure)
        .flatMap(each -> Stream.of(each.getSuppressed()))
        .anyMatch(WrongClass.class::isInstance);
  }

  private static Stream<Throwable> causesOf(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MOST_CAUSES);
  }
}
