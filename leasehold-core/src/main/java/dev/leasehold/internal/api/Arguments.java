package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.RequestId;
import dev.leasehold.internal.call.EarlierReceipt.Verdict;
import dev.leasehold.internal.codec.ArgumentForm;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.json.JsonArgumentForms;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.protocol.FormMark;
import dev.leasehold.internal.protocol.FormMark.Kind;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;

/**
 * What tells a request from another under the same id.
 *
 * @param call the procedure's name, or one for a table's own call
 * @param codec of the values
 */
record Arguments(String call, List<Key> keys, Codec<?> codec, List<Value> values) {
  /** Its fingerprint is the same for equal arguments, in every JVM of one build. */
  Stamp stamp(RequestId id) {
    List<Value> summed = summed();
    Kind kind = Kind.FIXED;
    long proof = 0;
    if (hadOtherForms()) {
      ArgumentState state = state();
      if (state.mayStoreMore() || state.hasAdjustedFields() || !sumCoversAll(state)) {
        kind = Kind.TWO_SIDED;
        proof = TwoSidedProof.of(callDigest(), state).bits();
      } else {
        // The state outlasts many changes of form, and bytes that follow a hashed order or a key.
        kind = Kind.CHANGEABLE;
        proof = (long) callDigest() << Integer.SIZE | Integer.toUnsignedLong(state.storedDigest());
      }
    }
    long fingerprint = new FormMark(markOf(form().digest()), kind).fingerprint(checksum(summed));
    return new Stamp(id, true, fingerprint, null, proof);
  }

  /** Whether another build could give these very arguments another fingerprint. */
  boolean hadOtherForms() {
    return !form().equals(ArgumentForm.FIXED);
  }

  /** Says what a receipt proves, given that an owner did not take this request for its retry. */
  Verdict judge(long stored, long proof) {
    ArgumentState state = state();
    if (Fingerprints.holdsSum(stored, checksum(summed())) && sumCoversAll(state)) {
      return Verdict.RETRY;
    }
    if (FormMark.isIn(stored)) {
      FormMark first = FormMark.in(stored);
      if (first.kind() == Kind.FIXED || isOfOtherCall(first, proof)) {
        return Verdict.OTHER;
      }
      Verdict byState = compare(state, first, proof);
      boolean bytesProve = !form().runsCode() && !state.hasAdjustedFields();
      if (first.digest() == markOf(form().digest())) {
        return bytesProve ? Verdict.OTHER : byState;
      }
      // If the first form is this one less some fields, those that both have can be compared.
      List<List<Value>> shared = earlierBytes(form -> markOf(form) == first.digest(), false);
      if (anyMatches(stored, shared, List.of())) {
        return Verdict.RETRY;
      } else if (bytesProve && !shared.contains(List.of())) {
        return Verdict.OTHER;
      } else if (byState == Verdict.RETRY) {
        return Verdict.RETRY;
      }
    }
    return anyMatches(stored, earlierBytes(any -> true, true), List.of())
        ? Verdict.RETRY
        : Verdict.UNCOMPARED;
  }

  private boolean isOfOtherCall(FormMark first, long proof) {
    return proof != 0
        && (first.kind() == Kind.TWO_SIDED
            ? TwoSidedProof.in(proof).call() != (char) callDigest()
            : (int) (proof >> Integer.SIZE) != callDigest());
  }

  /** That it is another request follows only if both were made in one form. */
  private Verdict compare(ArgumentState state, FormMark first, long proof) {
    if (proof == 0) {
      return Verdict.UNCOMPARED;
    } else if (first.kind() == Kind.TWO_SIDED) {
      TwoSidedProof theirs = TwoSidedProof.in(proof);
      TwoSidedProof ours = TwoSidedProof.of(callDigest(), state);
      if (ours.whole() == theirs.whole()) {
        return Verdict.RETRY;
      }
      return ours.wasGivenOtherThan(theirs) ? Verdict.OTHER : Verdict.UNCOMPARED;
    } else if ((int) proof == state.storedDigest()) {
      return state.mayStoreMore() ? Verdict.UNCOMPARED : Verdict.RETRY;
    }
    return state.isReadable() && !state.hasAdjustedFields() ? Verdict.OTHER : Verdict.UNCOMPARED;
  }

  /** Returns what stands for each value in the sum that all releases compare. */
  private List<Value> summed() {
    boolean runsCode = form().runsCode();
    List<Value> summed = new ArrayList<>(values.size());
    for (Value value : values) {
      Value contents = runsCode ? value.contentsIfEncodingVaries(codec) : null;
      summed.add(contents != null ? contents : value.canonical(codec));
    }
    return summed;
  }

  /** It does if it is of the bytes, or of sorted JSON. A digest in their place has fewer fields. */
  private boolean sumCoversAll(ArgumentState state) {
    return !state.hasUnsummedFields() || values.stream().allMatch(this::isSummedByItsBytes);
  }

  private boolean isSummedByItsBytes(Value value) {
    return (!form().runsCode() || value.contentsIfEncodingVaries(codec) == null)
        && (codec instanceof JsonCodec
            || Arrays.equals(value.canonical(codec).bytes(), value.bytes()));
  }

  private ArgumentState state() {
    return new ArgumentState(codec, values, value -> checksum(List.of(value)));
  }

  private ArgumentForm form() {
    for (Value value : values) {
      if (value.bytes() != null) {
        return ArgumentForm.of(codec);
      }
    }
    return ArgumentForm.FIXED;
  }

  private int markOf(long form) {
    return (int) Digest.mix(call.hashCode(), form);
  }

  /** Covers what no form changes, and is never 0. */
  private int callDigest() {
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
    crc.update(
        Wire.toBytes(
            out -> {
              Wire.putString(out, call);
              Wire.putList(out, keys, Encodings::putKey);
              Wire.putList(out, parts, Value::put);
            }));
    return crc.getValue();
  }
}
