package dev.leasehold.internal.version;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A codec with declared versions. It reads each of them, and always encodes the newest. A {@link
 * VersionUse} converts what is about to be stored.
 */
public final class VersionedCodec<V> implements Codec<V> {
  /** The codec of the newest version. */
  public final Codec<V> plain;

  public final Range range;
  public final VersionMark mark;

  final Layout layout;

  /** Equal in two builds only if they encode the same version, with the same fields. */
  public final long model;

  /** The first leads from the oldest version. */
  private final List<Step> steps;

  /**
   * Bytes in another version.
   *
   * @param loss what they lack, or null
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Converted(byte[] bytes, @Nullable String loss) {}

  /** Takes steps in any order. {@code newest} counts only if there are none. */
  public VersionedCodec(Codec<V> plain, int newest, List<Step> given) {
    if (plain instanceof VersionedCodec) {
      throw new IllegalArgumentException("That codec has versions already");
    }
    this.plain = plain;
    steps = given.stream().sorted(Comparator.comparingInt(Step::version)).toList();
    mark = VersionMark.ofKind(plain.kind());
    range = rangeOf(steps.isEmpty() ? newest : steps.get(steps.size() - 1).version());
    layout = Layout.of(plain);
    model = Digest.mix(layout.digest(), range.newest()) | 1;
  }

  private Range rangeOf(int newest) {
    int oldest = newest - steps.size();
    if (oldest < 0 || newest < 1 || newest > VersionMark.MOST) {
      throw new IllegalArgumentException(
          "Declare versions from 1 to %d, each once. Data without a version is version 0"
              .formatted(VersionMark.MOST));
    }
    int oldestWritten = oldest;
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      if (step.version() != oldest + i + 1) {
        throw new IllegalArgumentException(
            "Each migration must lead to the next version, but they lead to "
                + steps.stream().map(Step::version).toList());
      } else if (step instanceof JsonStep && mark != VersionMark.MEMBER) {
        throw new IllegalArgumentException(
            "Migration.json needs a codec of the kind 'json'. Use Migration.of");
      }
      oldestWritten = step.hasWayBack() ? oldestWritten : step.version();
    }
    return new Range(oldest, oldestWritten, newest);
  }

  /** Returns the codec of the newest version, or any other codec itself. */
  public static Codec<?> plainOf(Codec<?> codec) {
    return codec instanceof VersionedCodec<?> versioned ? versioned.plain : codec;
  }

  @Override
  public byte[] encode(V value) {
    return marked(plain.encode(value));
  }

  /** Takes what the plain codec has made. */
  public byte[] marked(byte[] body) {
    return mark.add(range.newest(), body);
  }

  @Override
  public V decode(byte[] bytes) {
    return read(bytes, false);
  }

  /** Decodes bytes. They are {@code checked} if an earlier reading has taken them. */
  public V read(byte[] stored, boolean checked) {
    VersionMark.Split split = readable(stored);
    int origin = split.version();
    byte[] body = raised(split.body(), split.version(), range.newest(), !checked);
    try {
      return StrictReads.read(plain, body, checked);
    } catch (CodecException e) {
      String problem =
          origin == range.newest()
              ? "It does not fit its version, which is %d.".formatted(origin)
              : ("It is of version %d, and the function up has not made version %d of it. Mend that"
                      + " function, or the value, rather than the class.")
                  .formatted(origin, range.newest());
      throw new CodecException(problem + " " + e.getMessage(), e);
    }
  }

  private VersionMark.Split readable(byte[] stored) {
    VersionMark.Split split = mark.split(stored);
    if (split.version() > range.newest()) {
      throw JsonCodec.ofLaterVersion("version " + split.version(), range.newest());
    } else if (split.version() < range.oldest()) {
      throw new CodecException(
          ("The value is of version %d, and this build has dropped the migration from that. It is"
                  + " unchanged. Deploy a build that has the migration, and run `leasehold migrate`")
              .formatted(split.version()),
          null);
    }
    return split;
  }

  private byte[] raised(byte[] start, int from, int to, boolean checks) {
    byte[] body = start;
    for (int version = from + 1; version <= to; version++) {
      Step step = stepTo(version);
      byte[] before = body;
      Step.Raised raised = running("to", step, () -> step.up(before, checks));
      if (raised.loss() != null) {
        throw new CodecException(
            ("The migration to version %d would lose a part of this value: after going up and down"
                    + " again, %s. The stored value is unchanged. Mend the functions. If that part"
                    + " is to be lost for good, name it in the migration's discarding(...)")
                .formatted(version, raised.loss()),
            null);
      }
      body = raised.bytes();
    }
    return body;
  }

  private Step stepTo(int version) {
    return steps.get(version - range.oldest() - 1);
  }

  private static <T> T running(String direction, Step step, Supplier<T> function) {
    try {
      return function.get();
    } catch (Exception | AssertionError | StackOverflowError | LinkageError e) {
      throw new CodecException(
          "The migration %s version %d has failed, and the stored value is unchanged: %s"
              .formatted(direction, step.version(), e),
          e);
    }
  }

  /**
   * Returns stored bytes in another version that this codec reads.
   *
   * @param decoded what they decode to, if the caller knows
   * @throws CodecException if a function fails or is missing, or going up would lose something
   */
  Converted convert(byte[] stored, @Nullable Object decoded, int to) {
    VersionMark.Split split = readable(stored);
    if (to < split.version()) {
      return lowered(split, decoded != null ? decoded : read(stored, false), to);
    }
    V value = read(stored, false);
    if (to > split.version() && range.writes(to)) {
      // What a function up leaves out would take the default of whichever build reads it later.
      Converted written = lowered(mark.split(encode(value)), value, to);
      if (written.loss() == null) {
        return written;
      } else if (to == range.newest()) {
        throw new CodecException("Its class does not write all of it: " + written.loss(), null);
      }
    }
    return new Converted(mark.add(to, raised(split.body(), split.version(), to, false)), null);
  }

  private Converted lowered(VersionMark.Split split, Object value, int to) {
    byte[] body = split.body();
    for (int version = split.version(); version > to; version--) {
      Step step = stepTo(version);
      if (!step.hasWayBack()) {
        throw new CodecException("The migration to version " + version + " has no way back", null);
      }
      byte[] after = body;
      body = running("down from", step, () -> step.down(after));
    }
    byte[] lowered = mark.add(to, body);
    return new Converted(lowered, StrictReads.difference(plain, value, read(lowered, false)));
  }

  /** Returns stored bytes of the newest version without the retired fields that linger in them. */
  byte[] rewritten(byte[] stored) {
    return layout.retiresAny() && mark.versionOf(stored) == range.newest()
        ? encode(decode(stored))
        : stored;
  }

  @Override
  public String kind() {
    return plain.kind();
  }

  /** So a write first decodes the value that it replaces, which may be of an unknown version. */
  @Override
  public boolean keepsUnknownFields() {
    return true;
  }

  @Override
  public boolean isImmutable(V decoded) {
    return plain.isImmutable(decoded);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VersionedCodec<?> codec
        && plain.equals(codec.plain)
        && range.equals(codec.range);
  }

  @Override
  public int hashCode() {
    return Objects.hash(plain, range);
  }

  @Override
  public String toString() {
    return plain + ", version " + range.newest();
  }
}
