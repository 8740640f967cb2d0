package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.Procedure;
import dev.leasehold.RequestId;
import dev.leasehold.internal.codec.ArgumentForm;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.CarriedCalls;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.schema.PayloadType;
import dev.leasehold.internal.value.ScratchCells;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What tells a request from another under the same id.
 *
 * @param call the procedure's name, or one that starts with "=" for a table's own call
 * @param codec of the values
 * @param livesMillis empty, or each key's time to live
 * @param procedure null for a table's own call, and while the cluster is below level 0.13, whose
 *     receipts say nothing of its result
 */
record Arguments(
    String call,
    List<Key> keys,
    Codec<?> codec,
    List<Value> values,
    List<Long> livesMillis,
    @Nullable Procedure<?, ?> procedure) {
  /** The call of an {@code update}, whose one value is the text that stands for its function. */
  static final String UPDATE = "=update";

  /** Those of a table's own call. */
  Arguments(
      String call, List<Key> keys, Codec<?> codec, List<Value> values, List<Long> livesMillis) {
    this(call, keys, codec, values, livesMillis, null);
  }

  /** Returns the stamp of this request under an id that its caller has given. */
  Stamp stamp(RequestId id) {
    ArgumentForm form = form();
    KeptCall kept = KeptCall.of(this, form);
    long fingerprint = new ArgumentSums(this, form).fingerprint();
    boolean isUnproven =
        CarriedCalls.isCarrying(id) && !id.name().equals(carrying(kept, fingerprint, id).name());
    byte[] call = RecordedIds.kept(kept.toBytes(), id, isUnproven);
    return new Stamp(id, true, fingerprint, null, 0, call);
  }

  /** Returns the id that the library made for this request, as its caller is shown it. */
  RequestId carriedBy(RequestId id) {
    ArgumentForm form = form();
    return carrying(KeptCall.of(this, form), new ArgumentSums(this, form).fingerprint(), id);
  }

  private static RequestId carrying(KeptCall kept, long fingerprint, RequestId id) {
    Buffer out = new Buffer(Long.BYTES).writeLong(fingerprint);
    return CarriedCalls.carrying(out.writeBytes(kept.withoutValues().toBytes()).toArray(), id);
  }

  /** Returns the receipt of a call that had no id, with what its id says was asked. */
  static Receipt withCallIn(RequestId id, Receipt receipt) {
    Buffer in = new Buffer(CarriedCalls.digestsIn(id));
    long fingerprint = in.readLong();
    byte[] call = in.readBytes(in.readableBytes());
    return new Receipt(receipt.id(), fingerprint, receipt.outcome(), receipt.result(), 0, call);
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
