package dev.leasehold.internal.version;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.json.Assumption;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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

  public final Layout layout;

  /** Equal in two builds only if they encode the same version, with the same fields. */
  public final long model;

  /** The first leads from the oldest version. */
  private final List<Step> steps;

  /** Null if the class has none. */
  private final @Nullable FormerNames formerNames;

  /** It is {@link #plain}, or for one table an equal codec that keeps to the entry's defaults. */
  private final Codec<V> reader;

  private volatile EarlierBuilds earlier = EarlierBuilds.NONE;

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
    FormerNames names = plain instanceof JsonCodec<V> json ? new FormerNames(json.outline()) : null;
    formerNames = names == null || names.isEmpty() ? null : names;
    reader = plain;
  }

  private VersionedCodec(VersionedCodec<V> same) {
    plain = same.plain;
    steps = same.steps;
    mark = same.mark;
    range = same.range;
    layout = same.layout;
    model = same.model;
    formerNames = same.formerNames;
    reader = plain instanceof JsonCodec<V> json ? json.withGuests(outline -> Map.of()) : plain;
  }

  /** Returns an equal codec that can {@link #learn} a table's entry. */
  VersionedCodec<V> forOneTable() {
    return new VersionedCodec<>(this);
  }

  /**
   * Takes in its table's entry, with what that says the missing fields of this version stand for.
   */
  public void learn(EarlierBuilds builds, List<Assumption> defaults) {
    earlier = builds;
    if (reader instanceof JsonCodec<V> json) {
      json.assume(defaults);
    }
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
    try {
      return read(split.body(), split.version(), checked);
    } catch (CodecException e) {
      return (split.version() == 0 ? readWithoutUnset(split.body()) : Optional.<V>empty())
          .orElseThrow(() -> e);
    }
  }

  /**
   * A build that was rolled back leaves its unset fields in the values that it has written, and no
   * function expects them. Only those that are in the way are left out.
   */
  private Optional<V> readWithoutUnset(byte[] body) {
    EarlierBuilds builds = earlier;
    Set<String> left = new TreeSet<>(builds.unsetIn(body));
    Optional<V> value = left.isEmpty() ? Optional.empty() : tryToRead(builds.without(body, left));
    for (String path : value.isPresent() ? List.copyOf(left) : List.<String>of()) {
      left.remove(path);
      Optional<V> fuller = tryToRead(builds.without(body, left));
      if (fuller.isPresent()) {
        value = fuller;
      } else {
        left.add(path);
      }
    }
    return value;
  }

  private Optional<V> tryToRead(byte[] ofVersion0) {
    try {
      return Optional.of(read(ofVersion0, 0, false));
    } catch (CodecException stillFails) {
      return Optional.empty();
    }
  }

  private V read(byte[] stored, int origin, boolean checked) {
    byte[] body = raised(stored, origin, range.newest(), !checked);
    try {
      V value = StrictReads.read(reader, body, checked);
      if (!checked) {
        requireNoneDropped(body);
      }
      if (!checked && origin < range.newest() && formerNames != null) {
        requireNonePassedOver(formerNames, stored, origin, body, value);
      }
      return value;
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

  /** An earlier build would have moved what a retired field holds, and this one would drop it. */
  private void requireNoneDropped(byte[] body) {
    Set<String> moved = earlier.moved();
    for (String name : moved.isEmpty() ? List.<String>of() : RetiredFields.namesIn(layout, body)) {
      if (moved.contains(name) && (formerNames == null || !formerNames.moved.contains(name))) {
        throw new CodecException(
            "It holds the retired field '%s', which an earlier build moves and this one would drop"
                .formatted(name),
            null);
      }
    }
  }

  /**
   * The functions must make the same of a value whether or not it has been written since a rename.
   */
  private void requireNonePassedOver(
      FormerNames names, byte[] stored, int origin, byte[] raised, V value) {
    byte[] written = plain.encode(value);
    Set<String> used = names.usedIn(raised, written);
    if (used.isEmpty()) {
      return;
    }
    RuntimeException failure = null;
    try {
      byte[] rewritten =
          Collections.disjoint(used, names.moved)
              ? names.renamed(stored, raised, written)
              : FormerNames.withMoves(stored, raised, written)
                  .orElseGet(() -> plain.encode(StrictReads.read(reader, stored, false)));
      V other = StrictReads.read(reader, raised(rewritten, origin, range.newest(), false), false);
      if (StrictReads.difference(plain, value, other) == null) {
        return;
      }
    } catch (CodecException e) {
      failure = e;
    }
    throw new CodecException(
        ("The function has left %s, which the class reads only as a former name, and may have passed"
                + " over what that holds. Have it give that its present name and place first")
            .formatted(String.join(" and ", used)),
        failure);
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

  /** Returns the codec with which a migration between classes reads a version, if one does. */
  public @Nullable Codec<?> readerOf(int version) {
    return stepTo(version + 1) instanceof TypedStep<?, ?> typed ? typed.before() : null;
  }

  /** Returns the first version from which only functions on JSON lead to the newest. */
  public int oldestReadAsJson() {
    int version = range.newest();
    while (version > range.oldest() && stepTo(version) instanceof JsonStep) {
      version--;
    }
    return version;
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
    // Only the newest version has a class here. What a later one makes of a value may be less.
    if (to > split.version() && to == range.newest()) {
      // What a function up leaves out would take the default of whichever build reads it later.
      Converted written = lowered(mark.split(encode(value)), value, to);
      if (written.loss() != null) {
        throw new CodecException("Its class does not write all of it: " + written.loss(), null);
      }
      return written;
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
