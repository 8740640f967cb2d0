package dev.leasehold.internal.peer;

import dev.leasehold.CodecException;
import dev.leasehold.RequestId;
import dev.leasehold.internal.codec.FieldRefusal;
import dev.leasehold.internal.protocol.CarriedCalls;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * What makes a write happen once.
 *
 * @param supplied the caller gave the id, so it may come again long after it was answered
 * @param fingerprint of the arguments if the id was supplied; see {@link Fingerprints}
 * @param timer null unless the write runs or postpones a timer.
 * @param proof see {@link Receipt#proof}
 * @param call see {@link Receipt#call}
 * @param mark the name in one of the library's ids, as its caller gave it; see {@link RecordedIds}
 *     and {@link CarriedCalls}. An owner is told only whether it is from a record.
 */
public record Stamp(
    RequestId id,
    boolean supplied,
    long fingerprint,
    @Nullable DueTimer timer,
    long proof,
    byte @Nullable [] call,
    String mark) {
  private static final int SUPPLIED = 1;
  private static final int HAS_TIMER = 2;
  private static final int HAS_PROOF = 3;
  private static final int HAS_HUNG_TIMER = 4;
  private static final int HAS_CALL = 5;
  private static final int HAS_CALL_AND_MARK = 6;
  private static final int HAS_SENT_TIMER = 7;

  /**
   * A timer of the write's key. The write commits only while the store has it, with this token.
   *
   * @param hasHung whether an earlier try, on any member, did not return
   * @param sender the key that sent it, if it is to be kept when its command refuses
   */
  public record DueTimer(
      String name, long token, long setForMillis, boolean hasHung, @Nullable Key sender) {
    /** One that a refusal ends. */
    public DueTimer(String name, long token, long setForMillis, boolean hasHung) {
      this(name, token, setForMillis, hasHung, null);
    }

    private int form() {
      return sender != null ? HAS_SENT_TIMER : hasHung ? HAS_HUNG_TIMER : HAS_TIMER;
    }

    private void put(Buffer out) {
      Wire.putString(out, name);
      Wire.putNumber(out.writeLong(token), setForMillis);
      if (sender != null) {
        Encodings.putKey(out.writeBoolean(hasHung), sender);
      }
    }

    private static DueTimer get(Buffer in, int form) {
      return new DueTimer(
          Wire.getString(in),
          in.readLong(),
          Wire.getNumber(in),
          form == HAS_SENT_TIMER ? in.readBoolean() : form == HAS_HUNG_TIMER,
          form == HAS_SENT_TIMER ? Encodings.getKey(in) : null);
    }
  }

  /** That of a caller's write. */
  public Stamp(RequestId id, boolean supplied, long fingerprint) {
    this(id, supplied, fingerprint, null);
  }

  public Stamp(RequestId id, boolean supplied, long fingerprint, @Nullable DueTimer timer) {
    this(id, supplied, fingerprint, timer, 0, null);
  }

  public Stamp(
      RequestId id,
      boolean supplied,
      long fingerprint,
      @Nullable DueTimer timer,
      long proof,
      byte @Nullable [] call) {
    this(
        RecordedIds.unmarked(id),
        supplied,
        fingerprint,
        timer,
        proof,
        call,
        id.generated() ? id.name() : "");
  }

  /** Returns the id as its caller knows it, and must give it to a retry. */
  public RequestId givenId() {
    return mark.isEmpty() ? id : RecordedIds.named(mark, id);
  }

  public boolean isFromRecord() {
    return !mark.isEmpty() && !mark.startsWith(CarriedCalls.MARK);
  }

  /** Whether it has the id of an unknown outcome, but may be another call than that one. */
  public boolean isUnproven() {
    return RecordedIds.isUnproven(call, id);
  }

  /** Whether the library made the id for this very request, so that no other can have it. */
  public boolean hasOwnId() {
    return id.generated() && !isFromRecord();
  }

  /** Returns the stamp under which its receipt is kept {@link RecordedIds#beside} another. */
  public Stamp beside() {
    return new Stamp(RecordedIds.beside(id), supplied, fingerprint, timer, proof, call, mark);
  }

  /** Returns this stamp as an owner of release 0.12.0 reads it, which keeps no refused timer. */
  Stamp withoutSender() {
    if (timer == null || timer.sender == null) {
      return this;
    }
    DueTimer plain = new DueTimer(timer.name, timer.token, timer.setForMillis, timer.hasHung);
    return new Stamp(id, supplied, fingerprint, plain, proof, call, mark);
  }

  public Receipt receipt(Receipt.Outcome outcome, byte @Nullable [] result) {
    return new Receipt(id, fingerprint, outcome, result, proof, call);
  }

  public int callBytes() {
    return call == null ? 0 : call.length;
  }

  /** Whether it repeats a call whose outcome was unknown, under that exception's id. */
  public boolean retriesUnknown() {
    return supplied && hasOwnId();
  }

  /**
   * Whether a write that threw this leaves no receipt. A value that one build cannot read or keep
   * may be fine for the next, or be repaired, and a caller's own id must still be good for the
   * order then. So must the library's, while the call may yet go to such a build.
   */
  public boolean outlives(@Nullable Throwable thrown) {
    return thrown instanceof CodecException && (!hasOwnId() || FieldRefusal.isTentative(thrown));
  }

  private int form() {
    if (timer != null) {
      return timer.form();
    } else if (call != null) {
      return isFromRecord() ? HAS_CALL_AND_MARK : HAS_CALL;
    }
    return proof != 0 ? HAS_PROOF : supplied ? SUPPLIED : 0;
  }

  static void put(Buffer out, Stamp stamp) {
    Encodings.putRequestId(out, stamp.id);
    DueTimer timer = stamp.timer;
    out.writeByte(stamp.form());
    Wire.putNumber(out, stamp.fingerprint);
    if (timer != null) {
      timer.put(out);
    } else if (stamp.call != null) {
      Wire.putBytes(out.writeLong(stamp.proof), stamp.call);
    } else if (stamp.proof != 0) {
      out.writeLong(stamp.proof);
    }
  }

  static Stamp get(Buffer in) {
    RequestId id = Encodings.getRequestId(in);
    int form = in.readUnsignedByte();
    boolean hasCall = form == HAS_CALL || form == HAS_CALL_AND_MARK;
    return new Stamp(
        id,
        form == SUPPLIED || form == HAS_PROOF || hasCall,
        Wire.getNumber(in),
        form == HAS_TIMER || form == HAS_HUNG_TIMER || form == HAS_SENT_TIMER
            ? DueTimer.get(in, form)
            : null,
        (form == HAS_PROOF || hasCall) ? in.readLong() : 0,
        hasCall ? Wire.getBytes(in) : null,
        form == HAS_CALL_AND_MARK ? RecordedIds.MARK : "");
  }
}
