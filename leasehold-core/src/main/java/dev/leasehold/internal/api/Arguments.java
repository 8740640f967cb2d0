package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.internal.call.EarlierReceipt.Verdict;
import dev.leasehold.internal.codec.ArgumentForm;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.json.JsonArgumentForms;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.protocol.FormMark;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.util.ArrayList;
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
  /** Returns a fingerprint by which equal arguments match, in every JVM of one build. */
  long fingerprint() {
    ArgumentForm form = form();
    List<Value> canonical = new ArrayList<>(values.size());
    for (Value value : values) {
      Value contents = form.runsCode() ? value.contentsIfEncodingVaries(codec) : null;
      canonical.add(contents != null ? contents : value.canonical(codec));
    }
    return mark(form).fingerprint(checksum(canonical));
  }

  /** Whether another build could give these very arguments another fingerprint. */
  boolean hadOtherForms() {
    return !form().equals(ArgumentForm.FIXED);
  }

  /** Says what a receipt's fingerprint proves, given that it does not match this request's. */
  Verdict judge(long stored) {
    if (!FormMark.isIn(stored)) {
      return anyMatches(stored, earlierBytes(any -> true, true), List.of())
          ? Verdict.RETRY
          : Verdict.UNCOMPARED;
    }
    FormMark first = FormMark.in(stored);
    FormMark mine = mark(form());
    if (!mine.hasSameCall(first) || mine.provesOther(first)) {
      return Verdict.OTHER;
    }
    // If the first form is this one less some fields, those that both have can be compared.
    List<List<Value>> shared =
        earlierBytes(form -> FormMark.of(callDigest(), form).equals(first), false);
    return shared.contains(List.of()) || anyMatches(stored, shared, List.of())
        ? Verdict.RETRY
        : Verdict.OTHER;
  }

  private ArgumentForm form() {
    for (Value value : values) {
      if (value.bytes() != null) {
        return ArgumentForm.of(codec);
      }
    }
    return ArgumentForm.FIXED;
  }

  private FormMark mark(ArgumentForm form) {
    if (!form.hasAccidents()) {
      return FormMark.of(callDigest(), form.digest());
    }
    long state = 0;
    for (Value value : values) {
      state =
          Digest.mix(
              state,
              value
                  .digestOfState(codec)
                  .orElseGet(() -> checksum(List.of(value.canonical(codec)))));
    }
    return FormMark.of(callDigest(), form.digest(), state);
  }

  /** Covers what no form changes. */
  private long callDigest() {
    long digest = call.hashCode();
    for (Key key : keys) {
      digest = Digest.mix(Digest.mix(digest, key.table().hashCode()), key.name().hashCode());
    }
    for (Value value : values) {
      digest = Digest.mix(digest, value.bytes() == null ? 0 : 1);
    }
    return digest;
  }

  /** Returns, for each value, what builds with fewer fields or other names may have summed. */
  private List<List<Value>> earlierBytes(LongPredicate isWantedForm, boolean underAliases) {
    List<List<Value>> all = new ArrayList<>();
    for (Value value : values) {
      List<Value> found = new ArrayList<>();
      byte[] bytes = value.bytes();
      if (bytes == null) {
        found.add(value);
      } else if (codec instanceof JsonCodec<?> json) {
        Object object = Objects.requireNonNull(value.decode(json));
        JsonArgumentForms.narrower(json, object, bytes, isWantedForm)
            .forEach(each -> found.add(Value.of(each)));
        if (underAliases) {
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
