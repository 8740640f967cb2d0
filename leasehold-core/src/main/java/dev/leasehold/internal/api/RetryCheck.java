package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.internal.call.EarlierReceipt.Verdict;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.NumberedFields;
import dev.leasehold.internal.codec.OwnCodecs;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.UnknownFields;
import dev.leasehold.internal.codec.code.AdjustedFields;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.schema.ArgumentFields;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.value.Sameness;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Receipt;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a call with the first under its id, whose arguments this build decodes from the receipt.
 *
 * <p>It is a retry only if all of it is the same. It is another request only if the two differ in
 * something that their callers alone decided. Any other difference proves nothing.
 */
final class RetryCheck {
  private final Arguments arguments;
  private final Stamp stamp;
  private final KeptCall own;
  private final OpenSchemas schemas;

  RetryCheck(Arguments arguments, Stamp stamp, OpenSchemas schemas) {
    this.arguments = arguments;
    this.stamp = stamp;
    this.schemas = schemas;
    own = KeptCall.from(Objects.requireNonNull(stamp.call()));
  }

  Verdict judge(Receipt stored) {
    Receipt receipt =
        stamp.isUnproven() && Fingerprints.isNone(stored)
            ? Arguments.withCallIn(stamp.givenId(), stored)
            : stored;
    Verdict verdict = compareWith(receipt);
    return verdict == Verdict.OTHER && isOfUnnamedUpdate(receipt) ? Verdict.UNCOMPARED : verdict;
  }

  /** An update with no text says nothing of its function, and none did before release 0.12.0. */
  private boolean isOfUnnamedUpdate(Receipt receipt) {
    if (!arguments.call().equals(Arguments.UPDATE)) {
      return false;
    }
    Arguments unnamed =
        new Arguments(
            Arguments.UPDATE,
            arguments.keys(),
            arguments.codec(),
            List.of(),
            arguments.livesMillis());
    return new RetryCheck(unnamed, unnamed.stamp(stamp.givenId()), schemas).compareWith(receipt)
        != Verdict.OTHER;
  }

  private Verdict compareWith(Receipt receipt) {
    byte[] kept = receipt.call();
    if (kept == null) {
      return Fingerprints.match(stamp.fingerprint(), receipt.fingerprint())
          ? Verdict.RETRY
          : new ArgumentSums(arguments).judge(receipt.fingerprint(), receipt.proof());
    }
    KeptCall first = KeptCall.from(kept);
    if (first.target() != own.target()) {
      return Verdict.OTHER;
    }
    Verdict verdict = first.bytes() == own.bytes() ? byMeaning(first) : byContents(first, receipt);
    if (verdict != Verdict.RETRY) {
      return verdict;
    } else if (!first.livesMillis().equals(own.livesMillis())) {
      // A deploy may have changed the view.
      return Verdict.UNCOMPARED;
    }
    boolean readsResult =
        first.result() == null || own.result() == null || own.result().reads(first.result());
    return readsResult ? Verdict.RETRY : Verdict.RETRY_WITH_OTHER_RESULT;
  }

  /** A deploy may have given equal bytes another meaning, as by moving an ordinal. */
  private Verdict byMeaning(KeptCall first) {
    boolean isSame;
    if (!areStatesKnown(first) || first.state() == own.state()) {
      isSame = true;
    } else if (first.format() != own.format()) {
      isSame = false;
    } else if (arguments.codec() instanceof JsonCodec && !first.values().isEmpty()) {
      // What is kept has a legend, and spells defaults out.
      isSame = bytesOf(first).equals(bytesOf(own)) || byValues(first) == Verdict.RETRY;
    } else {
      isSame = first.form() == own.form();
    }
    return isSame ? Verdict.RETRY : Verdict.UNCOMPARED;
  }

  private static List<ByteBuffer> bytesOf(KeptCall call) {
    return call.values().stream()
        .flatMap(value -> Stream.ofNullable(value.bytes()))
        .map(ByteBuffer::wrap)
        .toList();
  }

  private boolean areStatesKnown(KeptCall first) {
    return first.state() != ArgumentState.UNKNOWN && own.state() != ArgumentState.UNKNOWN;
  }

  /** Whether equal digests of two calls' states leave nothing out that their bytes differ in. */
  private boolean areStatesWhole(KeptCall first, Receipt receipt) {
    if (arguments.codec() instanceof JsonCodec
        && first.format() == own.format()
        && first.form() == own.form()
        && !Fingerprints.match(stamp.fingerprint(), receipt.fingerprint())) {
      // A holder's getter may store what its parts leave out.
      return false;
    }
    return (first.isStateWhole() && own.isStateWhole())
        || (first.allFields() != ArgumentState.UNKNOWN && first.allFields() == own.allFields());
  }

  private Verdict byContents(KeptCall first, Receipt receipt) {
    boolean isSameFormat = first.format() == own.format();
    Verdict decoded = isSameFormat && !first.values().isEmpty() ? byValues(first) : null;
    boolean areKnown = areStatesKnown(first);
    // Without the application's code, nothing but the arguments can make the decodings differ.
    boolean isOther = decoded == Verdict.OTHER && !arguments.form().runsCode();
    if (areKnown && first.state() == own.state() && !isOther) {
      // If the decodings differ, the digests have collided or a cipher has a new key.
      return decoded == Verdict.RETRY || (decoded == null && areStatesWhole(first, receipt))
          ? Verdict.RETRY
          : Verdict.UNCOMPARED;
    } else if (decoded != null) {
      return decoded;
    } else if (!isSameFormat) {
      return Verdict.UNCOMPARED;
    } else if (first.form() != own.form()) {
      return new ArgumentSums(arguments).judge(receipt.fingerprint(), 0);
    }
    // A cipher's fingerprint leaves out the stored fields that may hold a nonce.
    boolean differ =
        !arguments.form().runsCode()
            || (areKnown && !Fingerprints.match(stamp.fingerprint(), receipt.fingerprint()));
    return differ && !first.isAdjusted() && !own.isAdjusted() ? Verdict.OTHER : Verdict.UNCOMPARED;
  }

  /** Returns null if this build cannot read the first arguments in the sense that they had. */
  private @Nullable Verdict byValues(KeptCall first) {
    Set<Verdict> verdicts = EnumSet.noneOf(Verdict.class);
    List<UnknownFields> unshown = new ArrayList<>();
    try {
      if (KeptCall.isOwn(arguments.codec())
          && !OwnCodecs.collecting(unshown, () -> hasKeptItsShape(arguments.codec(), first))) {
        return unshown.isEmpty() ? null : Verdict.UNCOMPARED;
      }
      for (int i = 0; i < first.values().size(); i++) {
        Value theirs = first.values().get(i);
        Value ours = arguments.values().get(i);
        verdicts.add(
            OwnCodecs.collecting(unshown, () -> compare(arguments.codec(), first, theirs, ours)));
      }
    } catch (RuntimeException unreadable) {
      return unshown.isEmpty() ? null : Verdict.UNCOMPARED;
    }
    if (!unshown.isEmpty()) {
      return Verdict.UNCOMPARED;
    }
    return Stream.of(Verdict.OTHER, Verdict.UNCOMPARED)
        .filter(verdicts::contains)
        .findFirst()
        .orElse(Verdict.RETRY);
  }

  private <A> Verdict compare(Codec<A> codec, KeptCall first, Value theirs, Value ours) {
    byte[] before = theirs.bytes();
    byte[] now = ours.bytes();
    boolean isSameForm = first.form() == own.form();
    if (before == null && now == null) {
      return Verdict.RETRY;
    } else if (before == null || now == null) {
      return Verdict.OTHER;
    } else if (codec instanceof NumberedFields messages) {
      if (messages.areEqual(before, now)) {
        return Verdict.RETRY;
      }
      return isSameForm || messages.contradict(before, now) ? Verdict.OTHER : Verdict.UNCOMPARED;
    }
    List<UnknownFields> unseen = new ArrayList<>();
    A earlier =
        Objects.requireNonNull(schemas.read(codec, theirs, (with, missed) -> unseen.add(missed)));
    if (Sameness.matches(codec, Value.encode(codec, earlier), Value.of(now), false)) {
      return unseen.stream().anyMatch(UnknownFields::ofAnotherBuild)
          ? Verdict.UNCOMPARED
          : Verdict.RETRY;
    }
    Set<Field> changed =
        !isSameForm && codec instanceof JsonCodec<A> json
            ? ArgumentFields.of(json).filledOtherwise(before, first.fillings())
            : Set.of();
    Function<Class<?>, Field[]> stored = surelyStored(codec, ours);
    Function<Class<?>, Field[]> ofCaller =
        type ->
            Stream.of(stored.apply(type))
                .filter(
                    field -> !changed.contains(field) && !AdjustedFields.of(type).contains(field))
                .toArray(Field[]::new);
    A later = Objects.requireNonNull(Value.of(now).decodeWhole(codec));
    return Comparison.differenceInAnyOrder(later, earlier, ofCaller) == null
        ? Verdict.UNCOMPARED
        : Verdict.OTHER;
  }

  private static boolean hasKeptItsShape(Codec<?> codec, KeptCall first) {
    List<@Nullable Object> objects = new ArrayList<>();
    first.values().forEach(each -> objects.add(each.decode(codec, (with, missed) -> {})));
    return ArgumentState.shapeOf(objects) == first.form();
  }

  /** Beside a cipher, a stored field that is marked as left out may hold a secret or a nonce. */
  private static Function<Class<?>, Field[]> surelyStored(Codec<?> codec, Value value) {
    if (codec instanceof JsonCodec<?> json) {
      return value.contentsIfEncodingVaries(json) == null ? json::storedFields : json.keptFields;
    }
    return type -> Structure.of(type).comparedOrSerialized();
  }
}
