package dev.leasehold.internal.version;

import dev.leasehold.Codec;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A migration whose functions turn an object of one class into one of another. */
public record TypedStep<A, B>(
    int version,
    Codec<A> before,
    Codec<B> after,
    Function<A, B> raise,
    @Nullable Function<B, A> lower,
    boolean losesNothing)
    implements Step {
  public TypedStep {
    Objects.requireNonNull(raise, "up");
    if (before instanceof VersionedCodec || after instanceof VersionedCodec) {
      throw new IllegalArgumentException("A migration takes plain codecs, not versioned ones");
    }
  }

  @Override
  public boolean hasWayBack() {
    return lower != null;
  }

  @Override
  public Raised up(byte[] bytes, boolean checks) {
    byte[] raised = after.encode(made(raise.apply(StrictReads.read(before, bytes, false))));
    if (!checks || !losesNothing) {
      return new Raised(raised, null);
    }
    // The function may have changed the object that it was given.
    A original = StrictReads.read(before, bytes, true);
    A back = StrictReads.read(before, down(raised), false);
    return new Raised(raised, StrictReads.difference(before, original, back));
  }

  @Override
  public byte[] down(byte[] bytes) {
    B value = StrictReads.read(after, bytes, false);
    return before.encode(made(Objects.requireNonNull(lower).apply(value)));
  }

  private static <T> T made(@Nullable T value) {
    return Objects.requireNonNull(value, "It has returned null");
  }

  @Override
  public Step discarding(List<String> paths) {
    if (!paths.equals(List.of("$"))) {
      throw new IllegalArgumentException(
          "A migration between classes can discard only \"$\", not " + paths);
    }
    return new TypedStep<>(version, before, after, raise, lower, false);
  }
}
