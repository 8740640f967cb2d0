package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.call.EarlierReceipt.Verdict;
import dev.leasehold.internal.codec.ArgumentForm;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.NumberedFields;
import dev.leasehold.internal.codec.json.JsonArgumentForms;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.protocol.FormMark;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;

/**
 * The checksums by which releases up to 0.10.0 tell requests apart. Their receipts have no {@link
 * KeptCall}. Later ones keep the fingerprint too, which tells some ciphers' arguments apart.
 */
final class ArgumentSums {
  /** About what a call's name and keys take. */
  private static final int TARGET_BYTES = 64;

  private final Arguments arguments;
  private final String call;
  private final List<Key> keys;
  private final Codec<?> codec;
  private final List<Value> values;
  private final ArgumentForm form;

  ArgumentSums(Arguments arguments) {
    this(arguments, arguments.form());
  }

  ArgumentSums(Arguments arguments, ArgumentForm form) {
    this.arguments = arguments;
    call = arguments.call();
    keys = arguments.keys();
    codec = arguments.codec();
    values = arguments.values();
    this.form = form;
  }

  /** Returns a fingerprint by which equal arguments match, in every JVM of one build. */
  long fingerprint() {
    List<Value> canonical = new ArrayList<>(values.size());
    for (Value value : values) {
      Value contents = form.runsCode() ? value.contentsIfEncodingVaries(codec) : null;
      canonical.add(contents != null ? contents : value.canonical(codec));
    }
    return new FormMark(markOf(form.digest()), form.equals(ArgumentForm.FIXED))
        .fingerprint(checksum(canonical));
  }

  /**
   * Says what a receipt proves, given that its fingerprint does not match this request's.
   *
   * @param proof 0, or a {@link #callDigest} above a {@link #stateDigest}. The latter outlasts many
   *     changes of form, and bytes that follow a hashed order, the time or a setting.
   */
  Verdict judge(long stored, long proof) {
    boolean isPlain =
        form.equals(ArgumentForm.FIXED)
            && !(codec instanceof NumberedFields && arguments.hasValues());
    if (FormMark.isIn(stored)) {
      FormMark first = FormMark.in(stored);
      if (first.isFixed()) {
        boolean mayHaveChanged =
            !isPlain
                && first.digest() == markOf(ArgumentForm.FIXED.digest())
                && (!arguments.isOfTable() || codec instanceof NumberedFields);
        return mayHaveChanged ? Verdict.UNCOMPARED : Verdict.OTHER;
      } else if (proof != 0 && (int) (proof >> Integer.SIZE) != callDigest()) {
        return Verdict.OTHER;
      } else if (first.digest() == markOf(form.digest())) {
        return inSameForm(proof);
      }
      // If the first form is this one less some fields, those that both have can be compared.
      LongPredicate isFirstForm = narrower -> markOf(narrower) == first.digest();
      List<List<Value>> shared = earlierBytes(isFirstForm, false);
      if (!shared.contains(List.of()) && !anyMatches(stored, shared, List.of())) {
        return inSameForm(proof);
      } else if (proof != 0 && (int) proof == stateDigest() && state().isWhole()) {
        return Verdict.RETRY;
      }
    } else if (isPlain) {
      return Verdict.OTHER;
    }
    return anyMatches(stored, earlierBytes(any -> true, true), List.of())
        ? Verdict.RETRY
        : Verdict.UNCOMPARED;
  }

  private Verdict inSameForm(long proof) {
    ArgumentState state = state();
    if (form.runsCode() && (proof == 0 || !state.isKnown())) {
      return Verdict.UNCOMPARED;
    } else if (form.runsCode() && (int) proof == stateDigest()) {
      return state.isWhole() ? Verdict.RETRY : Verdict.UNCOMPARED;
    }
    return state.isAdjusted() ? Verdict.UNCOMPARED : Verdict.OTHER;
  }

  private ArgumentState state() {
    return ArgumentState.of(arguments, form);
  }

  private int markOf(long formDigest) {
    return (int) Digest.mix(call.hashCode(), formDigest);
  }

  int stateDigest() {
    long state = 0;
    for (Value value : values) {
      state = Digest.mix(state, stateOf(value));
    }
    return (int) state;
  }

  private long stateOf(Value value) {
    try {
      return value.digestOfState(codec).orElseGet(() -> checksum(List.of(value.canonical(codec))));
    } catch (CodecException unreadable) {
      // Whoever needs the argument reports that.
      return checksum(List.of(value));
    }
  }

  /** Covers what no form changes, and is never 0. */
  int callDigest() {
    long digest = Digest.ofText(call);
    for (Key key : keys) {
      digest = Digest.mix(Digest.mix(digest, key.table().hashCode()), key.name().hashCode());
    }
    for (Value value : values) {
      digest = Digest.mix(digest, value.bytes() == null ? 0 : 1);
    }
    return (int) digest | 1;
  }

  /**
   * Returns, for each value, what builds with fewer fields or other names may have summed.
   *
   * @param isUnknownForm the first build may have had other names. It may also have had every
   *     field, and left out those that were unset
   */
  private List<List<Value>> earlierBytes(LongPredicate isWantedForm, boolean isUnknownForm) {
    List<List<Value>> all = new ArrayList<>();
    for (Value value : values) {
      List<Value> found = new ArrayList<>();
      byte[] bytes = value.bytes();
      if (bytes == null) {
        found.add(value);
      } else if (codec instanceof JsonCodec<?> json
          && value.contentsIfEncodingVaries(json) == null) {
        Object object = Objects.requireNonNull(value.decode(json));
        JsonArgumentForms.narrower(json, object, bytes, isWantedForm, isUnknownForm)
            .forEach(each -> found.add(Value.of(each)));
        if (isUnknownForm) {
          JsonArgumentForms.underAliases(json, object).forEach(each -> found.add(Value.of(each)));
        }
      }
      all.add(found);
    }
    return all;
  }

  private boolean anyMatches(long stored, List<List<Value>> choices, List<Value> chosen) {
    if (chosen.size() == choices.size()) {
      return Fingerprints.holdsSum(stored, checksum(chosen));
    }
    for (Value next : choices.get(chosen.size())) {
      List<Value> more = new ArrayList<>(chosen);
      more.add(next);
      if (anyMatches(stored, choices, more)) {
        return true;
      }
    }
    return false;
  }

  private long checksum(List<Value> parts) {
    CRC32C crc = new CRC32C();
    Buffer out = new Buffer(TARGET_BYTES + (int) Effect.bytesOf(parts));
    Wire.putString(out, call);
    Wire.putList(out, keys, Encodings::putKey);
    Wire.putList(out, parts, Value::put);
    crc.update(out.array(), 0, out.readableBytes());
    return crc.getValue();
  }
}
