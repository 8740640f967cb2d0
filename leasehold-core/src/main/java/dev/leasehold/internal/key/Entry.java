package dev.leasehold.internal.key;

import dev.leasehold.Codec;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.member.SteadyClock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.protocol.Until;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * One key under one grant, while it is awake. Threads other than the engine's only call {@link
 * #read}. An entry is never reused: a key that is fenced, comes back or is woken gets a new one.
 */
public final class Entry {
  /** What {@link #read} returns when the value may not be shown. */
  public static final Object HIDDEN = new Object();

  private static final AtomicReferenceFieldUpdater<Entry, Object> READY =
      AtomicReferenceFieldUpdater.newUpdater(Entry.class, Object.class, "ready");

  private static final int LISTED_ABSENT = 1 << Value.TRAIT_BITS;
  private static final int MAX_USES = 100;
  private static final int MAX_CREDIT = 3;

  private static final Until OPEN = new Until(Long.MAX_VALUE, Long.MAX_VALUE);
  private static final Until SHUT = Until.PAST;

  /** The lease under which it was taken. A later lease says nothing about this value. */
  final Lease lease;

  /** Until when the value may be shown. */
  private volatile Until window = SHUT;

  /** The committed value, taken apart to keep the entry small. Null if there is none. */
  private byte @Nullable [] bytes;

  /**
   * The value for readers: those bytes, their shared decoding, or a {@link Value} that has checked
   * them. One that expires is always a {@link Value}, so that no other read pays for expiry.
   */
  private volatile @Nullable Object ready;

  /** Local uses that the engine has not yet taken. Readers race on it; a lost count is harmless. */
  private byte uses;

  private byte credit;

  /** The uses that have been taken since the {@link Stower} last asked. */
  private byte recentUses;

  Stower.Listing listing = Stower.Listing.NONE;

  /** The value's traits, and above them {@link #LISTED_ABSENT}. */
  private byte flags;

  /** 0 until the key is being claimed. */
  long epoch;

  long version;

  /** What it counts against the memory cap. */
  int heapBytes;

  /** The encoded ledger as of the key's last rest; null until the key is loaded. */
  byte @Nullable [] ledger;

  @Nullable KeyState state;

  /** Only a key that other members call for has any. */
  public @Nullable Traffic traffic;

  /** It outlasts a rest, or a busy key would never learn how long its slow callers need. */
  @Nullable Reservation reservation;

  public Entry(Lease lease) {
    this.lease = lease;
  }

  /** Whether it is idle and shown, so that all there is to it can be packed. */
  @SuppressWarnings("ReferenceEquality") // Only this one window stands for "until further notice".
  boolean isAtRest() {
    return state == null && window == OPEN;
  }

  /** Writes all but the value and the count of uses. */
  void pack(Buffer out) {
    out.writeByte(credit).writeBoolean(isListedAbsent()).writeBoolean(traffic != null);
    Wire.putNumber(out, epoch);
    Wire.putNumber(out, version);
    Wire.putNumber(out, heapBytes);
    Wire.putBytes(out, Objects.requireNonNull(ledger));
    if (traffic != null) {
      traffic.pack(out);
    }
  }

  static Entry unpack(Buffer in, Lease lease, Value value, int uses) {
    Entry entry = new Entry(lease);
    entry.uses = (byte) Math.min(MAX_USES, uses);
    entry.credit = in.readByte();
    entry.listAbsent(in.readBoolean());
    boolean hasTraffic = in.readBoolean();
    entry.epoch = Wire.getNumber(in);
    entry.version = Wire.getNumber(in);
    entry.heapBytes = (int) Wire.getNumber(in);
    entry.ledger = Wire.getBytes(in);
    entry.traffic = hasTraffic ? Traffic.unpack(in) : null;
    entry.publish(value);
    return entry;
  }

  /** Returns the committed value for a local caller, decoded, or {@link #HIDDEN}. */
  public @Nullable Object read(String table, String name, Clock clock, Codec<?> codec) {
    Until shownUntil = window;
    Object shown = ready;
    if (!shows(shownUntil, clock)) {
      return HIDDEN;
    }
    used();
    if (!(shown instanceof byte[] encoded)) {
      if (shown instanceof Value checked) {
        return checked.isDue(clock) ? HIDDEN : checked.decode(codec, Source.ofKey(table, name));
      }
      return shown;
    }
    Value value = Value.of(encoded);
    Object decoded = value.decode(codec, Source.ofKey(table, name));
    if (isReady(value.shared())) {
      READY.compareAndSet(this, encoded, decoded);
    } else if (value.isChecked()) {
      READY.compareAndSet(this, encoded, value);
    }
    return decoded;
  }

  /** An array that a codec calls immutable would be taken for the encoding. */
  private static boolean isReady(@Nullable Object shared) {
    return shared != null && !(shared instanceof byte[]);
  }

  /** Returns the committed value to the engine, or null if it may not be shown now. */
  public @Nullable Value peek(Clock clock) {
    return shows(window, clock) ? committed() : null;
  }

  /**
   * The window is read before the value and written after it, so a window that a later value opened
   * never lets an earlier value through. The clocks are read after both, since a pause that ends
   * the lease also stops any timer.
   */
  @SuppressWarnings("ReferenceEquality") // Only this one window stands for "until further notice".
  private boolean shows(Until shownUntil, Clock clock) {
    long nanos = clock.nanos();
    long wallMillis = clock.wallMillis();
    return (shownUntil == OPEN || shownUntil.isAhead(nanos, wallMillis))
        && lease.holds(nanos, wallMillis);
  }

  /** Whether this member may answer reads of the key, once nothing holds them back. */
  public boolean isLeased(Clock clock) {
    return !standsIn() && lease.leftNanos(clock) > 0;
  }

  /** Shows a value that the store has made durable. */
  public void publish(Value committed) {
    keep(committed);
    window = standsIn() ? SHUT : OPEN;
  }

  /** Takes a value, and leaves the window as it is. */
  void keep(Value value) {
    bytes = value.bytes();
    flags = (byte) ((flags & LISTED_ABSENT) | value.traits());
    ready = value.expires() ? value : isReady(value.shared()) ? value.shared() : bytes;
  }

  /** Limits how long the old value shows. It is called before a commit is first sent. */
  public void showBriefly(Clock clock) {
    if (!standsIn()) {
      long nanos = Timing.surelyWithin(Timing.SHOW_OLD_VALUE_MILLIS * Timing.MILLISECOND_NANOS);
      window = Until.after(clock.nanos(), clock.wallMillis(), nanos);
    }
  }

  /** Ends the showing of the old value by a time on the steady clock, if that comes sooner. */
  void showOnlyBefore(long untilMillis, SteadyClock steady, Clock clock) {
    Until promised =
        Until.after(clock.nanos(), clock.wallMillis(), steady.nanosBefore(untilMillis));
    if (promised.nanos() < window.nanos()) {
      window = promised;
    }
  }

  /** Shows another owner's value, for as long as its lease on that copy lasts. */
  public void showUntil(Value copy, long untilNanos, long untilWallMillis) {
    if (copy.bytes() != bytes) {
      hide();
      keep(copy);
    }
    window = new Until(untilNanos, untilWallMillis);
  }

  /** Holds reads back until the next {@link #publish}. */
  public void hide() {
    window = SHUT;
  }

  @SuppressWarnings("ReferenceEquality") // Only this one window stands for "hidden".
  boolean hidden() {
    return window == SHUT;
  }

  public Value committed() {
    Object shown = ready;
    Object shared = shown == bytes || shown instanceof Value ? null : shown;
    return Value.restore(bytes, shared, flags & (LISTED_ABSENT - 1));
  }

  /** Returns how long lambdas have had the key reserved, in all. */
  public long reservedNanos() {
    return reservation == null ? 0 : reservation.heldNanos;
  }

  /** Returns the bytes of the committed value. */
  public int size() {
    return bytes == null ? 0 : bytes.length;
  }

  public boolean hasValue() {
    return bytes != null;
  }

  /** Whether it is on the list of keys that have no value. */
  public boolean isListedAbsent() {
    return (flags & LISTED_ABSENT) != 0;
  }

  public void listAbsent(boolean listed) {
    flags = (byte) (listed ? flags | LISTED_ABSENT : flags & ~LISTED_ABSENT);
  }

  public long epoch() {
    return epoch;
  }

  public long version() {
    return version;
  }

  /** Whether the key may be written but not shown. Such a key is never idle. */
  public boolean standsIn() {
    return state != null && state.tenure() == Transition.Tenure.STANDING_IN;
  }

  /**
   * Whether a write that comes now may run on it without joining its queue.
   *
   * @param isLead whether the write was sent to this key, and so passes none that waits here
   */
  public boolean takesWriteAtOnce(boolean isLead) {
    return loaded()
        && (state == null
            || (!standsIn() && state.takesPassersBy() && (!isLead || state.queue.isEmpty())));
  }

  /** Whether it is free, and writes wait only for its open batch to be sent. */
  public boolean awaitsRoomInBatch() {
    Batch open = state == null || standsIn() || !state.takesPassersBy() ? null : state.open();
    return open != null && open.isFull();
  }

  /** Returns null if the key is idle. */
  public @Nullable KeyState state() {
    return state;
  }

  long member() {
    return lease.member().id();
  }

  public boolean loaded() {
    return ledger != null;
  }

  int uses() {
    return uses;
  }

  public void used() {
    if (uses < MAX_USES) {
      uses++;
    }
  }

  /** As {@link #used}, on the engine's thread, where one turn may bring thousands of calls. */
  public void calledLocally() {
    if (uses == MAX_USES && traffic != null) {
      traffic.local(1);
    }
    used();
  }

  /** Returns the local uses since the last call, and counts them against eviction and a move. */
  public int takeUses() {
    int taken = uses;
    uses = 0;
    recentUses = (byte) Math.min(MAX_USES, recentUses + taken);
    addCredit(taken);
    if (traffic != null) {
      traffic.local(taken);
    }
    return taken;
  }

  /** Returns the local uses since the last call, whoever has taken them meanwhile. */
  int takeRecentUses() {
    takeUses();
    int recent = recentUses;
    recentUses = 0;
    return recent;
  }

  public void addCredit(int amount) {
    credit = (byte) Math.min(MAX_CREDIT, credit + amount);
  }

  /** Whether nothing speaks for keeping it. */
  public boolean isUnused() {
    return uses == 0 && credit == 0 && traffic == null;
  }

  /** Spends one credit, and returns false if there was none. */
  public boolean spendCredit() {
    if (credit == 0) {
      return false;
    }
    credit--;
    return true;
  }
}
