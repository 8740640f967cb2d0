package dev.leasehold.internal.version;

import dev.leasehold.CodecException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One member's use of a subject through a versioned codec. Any thread may call it. */
public final class VersionUse {
  public final Subject subject;
  public final VersionedCodec<?> codec;

  /** Completes once the entry has admitted this build, or with the reason why it does not. */
  public final CompletableFuture<Optional<String>> verdict = new CompletableFuture<>();

  private volatile @Nullable Known known;

  /** Why a switch that this member has missed has ended its use, or null. */
  private volatile @Nullable String loss;

  private record Known(
      Versions versions, Consumer<byte[]> check, UnaryOperator<byte[]> kept, boolean hasVersion0) {}

  VersionUse(Subject subject, VersionedCodec<?> codec) {
    this.subject = subject;
    this.codec = codec;
  }

  /**
   * Takes in the subject's entry.
   *
   * @param check throws {@link CodecException} for bytes that no build of their version can read
   * @param kept returns a table's value of version 0 without the fields that its builds drop
   */
  public void learn(Versions versions, Consumer<byte[]> check, UnaryOperator<byte[]> kept) {
    Layout first = versions.written() == 0 ? versions.layouts().get(0) : null;
    known = new Known(versions, check, kept, first != null && first.isClosed());
  }

  /** Has writes wait until the entry has been {@linkplain #learn learnt} again. */
  public void forget() {
    known = null;
  }

  /** Ends this use for good, since a version that it cannot share has been switched to. */
  public void lose(String reason) {
    loss = reason;
  }

  /** Whether a write must wait for the entry. */
  public boolean isWaiting() {
    return (known == null || !verdict.isDone()) && refusal() == null;
  }

  /** Whether version 0 is written, and the entry lists every field that it can have. */
  public boolean knowsVersion0() {
    Known now = known;
    return now != null && now.hasVersion0;
  }

  /** Whether anything that is stored may be of an earlier version than the codec's newest. */
  public boolean mayHoldOlder() {
    Known now = known;
    return (now == null ? codec.range.oldest() : now.versions.oldest()) < codec.range.newest();
  }

  /** Returns why this build must not use the subject, or null if nothing says so yet. */
  public @Nullable String refusal() {
    return verdict.getNow(Optional.empty()).orElse(loss);
  }

  /** Returns the version in which this member stores, or null until it has been admitted. */
  public @Nullable Integer written() {
    Known now = known;
    return now != null && verdict.isDone() && refusal() == null ? now.versions.written() : null;
  }

  /**
   * Returns encoded bytes as they are stored now. That may be the same array.
   *
   * @param decoded what they decode to, if the caller knows
   * @throws CodecException if the version that is written cannot hold all of them
   */
  public byte[] stored(byte[] bytes, @Nullable Object decoded) {
    Integer written = written();
    if (written == null) {
      String refusal = refusal();
      throw refusal == null ? unknown() : new CodecException(refusal, null);
    } else if (codec.mark.versionOf(bytes) == written) {
      return bytes;
    }
    String remedy =
        "Repeat the call once %s has run".formatted(subject.command(codec.range.newest()));
    if (!codec.range.writes(written)) {
      throw new CodecException(
          "This build has no function down to version %d, which is still written for %s. %s"
              .formatted(written, subject, remedy),
          null);
    }
    Conversion conversion = convert(bytes, decoded, written);
    byte[] converted = conversion.bytes();
    if (converted == null) {
      throw new CodecException(conversion.problem(), null);
    } else if (!conversion.problem().isEmpty()) {
      throw new CodecException(
          "Version %d is still written for %s. %s. %s"
              .formatted(written, subject, conversion.problem(), remedy),
          null);
    }
    return converted;
  }

  /** Returns the failure of a write that has come before the entry. */
  public CodecException unknown() {
    return new CodecException("The version of " + subject + " is not known yet", null);
  }

  /** Converts stored bytes to any version, whichever is written now. */
  public Conversion convert(byte[] bytes, @Nullable Object decoded, int to) {
    try {
      if (!codec.range.reads(to)) {
        return new Conversion(null, "This build has " + codec.range);
      }
      // An old build could not tell a retired field that lingers in a timer from a later one.
      boolean isRewritten = to == 0 && subject.kind() == Subject.Kind.TIMERS;
      VersionedCodec.Converted converted =
          codec.convert(isRewritten ? codec.rewritten(bytes) : bytes, decoded, to);
      if (to < codec.range.newest()) {
        requireFit(bytes, converted.bytes(), to);
      }
      return new Conversion(
          converted.bytes(),
          converted.loss() == null
              ? ""
              : "Going down to version " + to + " would lose a part: " + converted.loss());
    } catch (CodecException e) {
      return new Conversion(null, String.valueOf(e.getMessage()));
    } catch (RuntimeException | LinkageError e) {
      return new Conversion(null, "Its codec has failed: " + e);
    }
  }

  /** The functions may agree with each other, and yet make what an earlier build cannot read. */
  private void requireFit(byte[] source, byte[] bytes, int version) {
    Known now = known;
    try {
      if (now != null) {
        now.check.accept(bytes);
        if (codec.mark.versionOf(source) > version) {
          requireNeedless(now, source, bytes, version);
        }
      }
    } catch (CodecException e) {
      throw new CodecException(
          ("What the function down has made is not version %d: %s. Mend that function, unless"
                  + " only a later version can hold this value: it can then be stored after %s")
              .formatted(version, e.getMessage(), subject.command(codec.range.newest())),
          e);
    }
  }

  /** A retired field may linger in a value, but this build must read the same without it. */
  private void requireNeedless(Known now, byte[] source, byte[] lowered, int version) {
    if (Arrays.equals(lowered, kept(now, lowered, version))) {
      return;
    }
    // One that only lingers may still feed a setter, which the earlier version has too.
    byte[] bytes = codec.convert(codec.rewritten(source), null, version).bytes();
    String loss =
        StrictReads.difference(
            codec.plain, codec.decode(bytes), codec.decode(kept(now, bytes, version)));
    if (loss != null) {
      throw new CodecException(
          "it uses a field that version %d has retired and would drop, so %s"
              .formatted(version, loss),
          null);
    }
  }

  /** Returns bytes of some version without the fields that its builds drop. */
  private byte[] kept(Known now, byte[] bytes, int version) {
    Layout layout = now.versions.layouts().get(version);
    if (layout == null) {
      return version == 0 ? now.kept.apply(bytes) : bytes;
    } else if (!layout.retiresAny()) {
      return bytes;
    }
    return codec.mark.add(version, RetiredFields.without(layout, codec.mark.split(bytes).body()));
  }
}
