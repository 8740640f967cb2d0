package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.RequestId;
import dev.leasehold.internal.codec.ArgumentForm;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.schema.PayloadType;
import dev.leasehold.internal.value.ScratchCells;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.function.Supplier;

/**
 * What tells a request from another under the same id.
 *
 * @param call the procedure's name, or one that starts with "=" for a table's own call
 * @param codec of the values
 * @param livesMillis empty, or each key's time to live
 */
record Arguments(
    String call, List<Key> keys, Codec<?> codec, List<Value> values, List<Long> livesMillis) {
  /** The call of an {@code update}, whose one value is the text that stands for its function. */
  static final String UPDATE = "=update";

  /** Returns the stamp of this request under a caller's id. */
  Stamp stamp(RequestId id) {
    ArgumentForm form = form();
    byte[] call = RecordedIds.kept(KeptCall.of(this, form).toBytes(), id);
    return new Stamp(id, true, new ArgumentSums(this, form).fingerprint(), null, 0, call);
  }

  /** Whether its codec is a table's, which no deploy replaces with one of another format. */
  boolean isOfTable() {
    return call.startsWith("=");
  }

  boolean hasValues() {
    for (int i = 0; i < values.size(); i++) {
      if (values.get(i).bytes() != null) {
        return true;
      }
    }
    return false;
  }

  ArgumentForm form() {
    return hasValues() ? ArgumentForm.of(codec) : ArgumentForm.FIXED;
  }

  /** Returns an encoded argument as other builds are given it. */
  static <A> Value asPayload(Codec<A> codec, Supplier<A> argument, Value encoded) {
    boolean isAlike = !(codec instanceof JsonCodec<A> json) || json.writesPayloadsAlike();
    return PayloadType.withLegend(
        codec, isAlike ? encoded : ScratchCells.encodePayload(codec, argument.get()));
  }
}
