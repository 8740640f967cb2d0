package dev.leasehold.internal.value;

import dev.leasehold.Cell;
import dev.leasehold.Cells;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Command;
import dev.leasehold.Limits;
import dev.leasehold.Procedure;
import dev.leasehold.Topic;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.codec.FieldRefusal;
import dev.leasehold.internal.codec.FieldRefusal.Remedy;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.UnknownFields;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionUse;
import dev.leasehold.internal.version.VersionedCodec;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The scratch copy of some keys that user code works on, so that a throw changes nothing. */
public final class ScratchCells implements Cells {
  final RunContext run;

  private final Scratch<?>[] cells;
  private final Clock clock;
  private boolean isLastTry;
  private Payloads payloads = Payloads.UNSTORED;

  /** Where the argument comes from if a timer has kept it, and otherwise null. */
  private @Nullable Source timer;

  /** What {@link #seal} has thrown. */
  private @Nullable CodecException unsealed;

  ScratchCells(List<Key> keys, List<? extends Codec<?>> codecs, List<Value> values, Clock clock) {
    this.clock = clock;
    run = new RunContext(keys, clock, this);
    cells = new Scratch<?>[values.size()];
    for (int i = 0; i < cells.length; i++) {
      cells[i] = new Scratch<>(i, codecs.get(i), values.get(i));
    }
  }

  @Override
  public int size() {
    return cells.length;
  }

  @Override
  @SuppressWarnings("unchecked") // The caller names the table's type.
  public <V> Cell<V> at(int index) {
    return (Cell<V>) cells[Objects.checkIndex(index, cells.length)];
  }

  /** Returns a key's newest value, encoded. */
  public Value value(int index) {
    if (cells[index].replaced) {
      cells[index].encode();
    }
    return cells[index].whole(clock);
  }

  /** Returns what a key held before this write, without its expiry time. */
  public Value original(int index) {
    return cells[index].original;
  }

  public long originalExpiresMillis(int index) {
    return cells[index].originalExpiresMillis;
  }

  void encodeAll() {
    for (int i = 0; i < cells.length; i++) {
      var unused = value(i);
    }
  }

  /** Returns a failure, with a {@link FieldRefusal} for the engine. */
  public CodecException refusal(CodecException failure, String fields, int index, Remedy remedy) {
    failure.addSuppressed(new FieldRefusal(fields, index, remedy, null, !isLastTry));
    return failure;
  }

  /** The same for setting the field that a table's entry holds at a path. */
  public CodecException refusalOfHeld(
      CodecException failure, String table, String path, int index) {
    failure.addSuppressed(new FieldRefusal(path, index, Remedy.CENSUS, table, !isLastTry));
    return failure;
  }

  public void use(Payloads ofMember) {
    payloads = ofMember;
  }

  /** Encodes an argument, a result or an event. */
  public static <T> Value encodePayload(Codec<T> codec, @Nullable T payload) {
    if (codec instanceof JsonCodec<T> json && !json.writesPayloadsAlike()) {
      try {
        return Value.encode(json.forPayloads(), payload);
      } catch (CodecException | IllegalArgumentException unreadableOrTooLarge) {
        // Its defaults are left out as in a table, and the legend has their digests.
      }
    }
    return Value.encode(codec, payload);
  }

  Value seal(Codec<?> codec, Value encoded) {
    try {
      return payloads.seal(codec, encoded, this);
    } catch (CodecException e) {
      unsealed = e;
      throw e;
    }
  }

  /** Returns an event or a timer's argument in the version in which its subject is stored. */
  Value asStored(Subject subject, Codec<?> codec, Value encoded) {
    if (codec instanceof JsonCodec<?> json) {
      payloads.writes(subject, json);
    }
    VersionUse use =
        codec instanceof VersionedCodec<?> versioned ? payloads.use(subject, versioned) : null;
    try {
      return use == null ? encoded : asStored(use, encoded, 0);
    } catch (CodecException e) {
      unsealed = e;
      throw e;
    }
  }

  /** Puts a key's value, if this write has set one, into the version that its table stores. */
  public void storeAs(VersionUse use, int index) {
    var unused = value(index);
    cells[index].storeAs(use);
  }

  private Value asStored(VersionUse use, Value encoded, int index) {
    byte[] bytes = encoded.bytes();
    if (bytes == null) {
      return encoded;
    } else if (use.isWaiting()) {
      throw refusal(use.unknown(), "", index, Remedy.PATIENCE);
    }
    return encoded.restated(use.stored(bytes, encoded.shared()));
  }

  /** Whether {@link #asStored} refuses, from now on, any field that version 0 does not have. */
  boolean knowsVersion0(Subject subject, Codec<?> codec) {
    VersionUse use =
        codec instanceof VersionedCodec<?> versioned ? payloads.use(subject, versioned) : null;
    return use != null && use.knowsVersion0();
  }

  Value vouchFor(Value event) {
    return payloads.vouchFor(event);
  }

  Value shield(Value event) {
    return payloads.shield(event);
  }

  /** Gives each key the time to live of its caller's view, or 0 for none. */
  void allowExpiry(List<Long> livesMillis) {
    for (int i = 0; i < cells.length; i++) {
      cells[i].lifeMillis = livesMillis.get(i);
      cells[i].mayExpire = livesMillis.get(i) != 0;
    }
  }

  /** A timer has no caller to ask for expiry, which every member that runs timers honours. */
  void runAsTimer(long setForMillis, Source ofArgument) {
    timer = ofArgument;
    run.notBefore(setForMillis);
    cells[0].mayExpire = true;
  }

  /** Makes a failure for an unknown field this write's outcome. */
  public void markLastTry() {
    isLastTry = true;
  }

  /** Forgets when a key was to expire, as a put does. */
  public void dropExpiry(int index) {
    cells[index].expiresMillis = ExpiryHeader.NEVER;
  }

  /** Has a key expire at a time of day, whatever any clock says now. */
  public void expireAt(int index, long millis) {
    cells[index].expireAfter(null);
    cells[index].expiresMillis = millis;
  }

  /** Replaces a key's value with one that a build with the same model has encoded. */
  public void put(int index, Value value) {
    cells[index].put(value);
  }

  /** Throws unless this build knows all of a key's value. */
  public void requireWhole(int index) {
    cells[index].requireWhole();
  }

  /**
   * Throws if this process may store nothing of a key's type. A fresh look at the entry may end
   * that.
   */
  public void requireCurrent(int index) {
    Codec<?> codec = cells[index].codec;
    try {
      OutdatedTypes.requireNoneIn(codec);
    } catch (CodecException outdated) {
      throw refusal(outdated, OutdatedTypes.unseenIn(codec).toString(), index, Remedy.NONE);
    }
  }

  /** Runs a procedure on these keys, and returns its encoded result. */
  @SuppressWarnings("NullAway") // An argument is null only if the caller passed null.
  public <A, R> Value call(Procedure<A, R> procedure, Value argument) {
    A decoded = payloads.open(procedure.argument(), argument, timer, this);

    for (Scratch<?> cell : cells) {
      cell.mayStayUnset = true;
    }
    R result;
    try {
      result = procedure.run(this, decoded);
    } catch (Throwable thrown) {
      repeatRefusal();
      throw thrown;
    }
    repeatRefusal();
    int keeper = -1;
    for (Scratch<?> cell : cells) {
      cell.requireSetIfChanged();
      keeper = cell.holds(result) && !cell.expiresSooner() ? cell.index : keeper;
    }
    Value encoded = encodePayload(procedure.result(), result);
    return keeper >= 0
            && cells[keeper].codec instanceof JsonCodec
            && procedure.result() instanceof JsonCodec
        ? KeptResults.marked(encoded, keeper)
        : sealResult(procedure.result(), encoded);
  }

  /** Each key keeps the result, and its legend counts against none of the limits. */
  private Value sealResult(Codec<?> codec, Value encoded) {
    Value sealed = seal(codec, encoded);
    if ((long) (sealed.size() - encoded.size()) * cells.length > Limits.MAX_VALUE_BYTES) {
      sealed = payloads.shorten(sealed);
    }
    run.addLegends((long) (sealed.size() - encoded.size()) * cells.length);
    return sealed;
  }

  /** Code that catches a cell's refusal must not go on to an outcome, which would be final. */
  private void repeatRefusal() {
    if (unsealed != null) {
      throw unsealed;
    }
    for (Scratch<?> cell : cells) {
      if (cell.refusal != null) {
        throw cell.refusal;
      }
    }
  }

  private final class Scratch<V> implements Cell<V> {
    private final int index;
    private final Codec<V> codec;

    /** What the key held before this write, without its expiry time. */
    private final Value original;

    private final long originalExpiresMillis;

    /** The encoded value, without its expiry time. */
    private Value stored;

    /** The same with that time, or null if either has changed since. */
    private @Nullable Value whole;

    private long expiresMillis;

    /** How long the key is to live if it is changed; 0 leaves its expiry time as it is. */
    private long lifeMillis;

    /** Whether the caller has made sure that the cluster allows expiry. */
    private boolean mayExpire;

    /** What the code got from the stored value, if anything. */
    private @Nullable V read;

    /** True for a procedure, which need not set its cells. An update always does. */
    private boolean mayStayUnset;

    /** An encoding of {@link #read} as it was handed out, if the stored bytes may not show that. */
    private Value handedOut = Value.ABSENT;

    /** What {@link #get} threw because the value may be one that only another build can use. */
    private @Nullable CodecException refusal;

    private @Nullable V replacement;
    private boolean replaced;

    Scratch(int index, Codec<V> codec, Value stored) {
      this.index = index;
      this.codec = codec;
      original = stored.bare();
      this.stored = original;
      whole = stored;
      expiresMillis = stored.expiresMillis();
      originalExpiresMillis = expiresMillis;
    }

    @Override
    public void expireAfter(@Nullable Duration timeToLive) {
      if (timeToLive == null) {
        lifeMillis = 0;
        expiresMillis = ExpiryHeader.NEVER;
      } else if (mayExpire) {
        if (OutdatedTypes.mayBeAny() && !OutdatedTypes.unseenIn(codec).isEmpty()) {
          // It is a delete that comes later, and may follow a read in part.
          requireWhole();
        }
        lifeMillis = ExpiryHeader.lifeMillis(timeToLive);
      } else {
        throw new IllegalStateException(
            "To give a key a time to live, make the call through table.expiringAfter(...)");
      }
      whole = null;
    }

    @Override
    public String key() {
      return run.key(index).name();
    }

    @Override
    public String table() {
      return run.key(index).table();
    }

    @Override
    public Instant now() {
      return run.now();
    }

    @Override
    public <A> void schedule(String name, Instant time, Command<V, A, ?> command, A argument) {
      run.schedule(index, name, time, command, argument);
    }

    @Override
    public <E> void emit(Topic<E> topic, E event) {
      run.emit(index, topic, event);
    }

    @Override
    public void cancel(String name) {
      run.cancel(index, name);
    }

    @Override
    public <A> void send(String table, String key, Command<?, A, ?> command, A argument) {
      run.send(index, table, key, command, argument);
    }

    Value whole(Clock clock) {
      if (whole == null) {
        whole = stored.expiringAt(expiresMillisIfChanged(clock));
      }
      return whole;
    }

    private long expiresMillisIfChanged(Clock clock) {
      return lifeMillis == 0 ? expiresMillis : clock.birthMillis() + lifeMillis;
    }

    /** Whether this write shortens the key's life, which is a delete that comes later. */
    boolean expiresSooner() {
      long millis =
          replaced || whole == null ? expiresMillisIfChanged(clock) : whole.expiresMillis();
      return millis < originalExpiresMillis;
    }

    @Override
    public @Nullable V get() {
      if (replaced) {
        return replacement;
      }
      if (read == null) {
        try {
          read = stored.decode(codec, unknown -> refuse(unknown, true));
        } catch (CodecException e) {
          if (codec.keepsUnknownFields()) {
            refusal = e;
          }
          throw e;
        }
        if (read != null && mayStayUnset && !stored.isShared() && !stored.encodedHere) {
          handedOut = snapshot(read);
        }
      }
      return read;
    }

    @SuppressWarnings("ReferenceEquality") // An equal object may differ in what equals leaves out.
    boolean holds(@Nullable Object value) {
      return value != null && value == (replaced ? replacement : read);
    }

    private void refuse(UnknownFields unknown, boolean suitsNewerBuild) {
      // Only a procedure has code in another build.
      Remedy remedy = suitsNewerBuild && mayStayUnset ? Remedy.NEWER_BUILD : Remedy.NONE;
      refusal = refusal(unknown.refusal(), unknown.example(), index, remedy);
      throw refusal;
    }

    /**
     * Another build's bytes may lack a field whose default differs at each decoding, such as the
     * time, or that a getter fills in. Neither is a change that the code made.
     */
    private Value snapshot(V value) {
      try {
        return Value.of(Value.encodeBytes(codec, value));
      } catch (CodecException readOnlyInThisBuild) {
        return Value.ABSENT;
      }
    }

    /** Storing the change instead would be a guess: the code may have meant to discard it. */
    void requireSetIfChanged() {
      if (replaced || read == null || stored.isShared()) {
        return;
      }
      String change = Sameness.change(codec, read, stored);
      if (change != null && Sameness.change(codec, read, handedOut) != null) {
        throw new IllegalStateException(
            "The object in cell "
                + index
                + " was changed, but never set: "
                + read.getClass().getName()
                + change
                + ". Call set to keep the change. To discard it, change a copy, or throw"
                + " RefusedException");
      }
    }

    @Override
    public void set(@Nullable V value) {
      replacement = value;
      replaced = true;
    }

    void put(Value value) {
      if (value.bytes() != null) {
        requireWhole();
      }
      if (codec instanceof JsonCodec<V> json && json.mayWriteMore() && value.bytes() != null) {
        become(Value.encode(codec, value.decodeWhole(codec)));
      } else {
        become(value);
      }
    }

    void encode() {
      if (read == null && replacement == null) {
        // Like a delete, it may follow an earlier read.
        OutdatedTypes.requireNoneIn(codec);
        requireWholeOrUnreadable();
      } else if (read == null) {
        requireWhole();
      }
      if (replacement != null && codec instanceof JsonCodec) {
        requireCurrent(index);
      }
      try {
        become(Value.encode(codec, replacement));
      } catch (CodecException e) {
        throw WrongClass.markIfCast(e);
      }
    }

    /** Throws unless this build knows all of the value that it is about to replace. */
    private void requireWhole() {
      if (codec.keepsUnknownFields() && !stored.isChecked()) {
        stored.decode(codec, unknown -> refuse(unknown, true));
      }
    }

    /**
     * The caller may have decided on this from a part of the value. A newer build would delete the
     * rest unseen too.
     */
    private void requireWholeOrUnreadable() {
      try {
        if (codec.keepsUnknownFields() && !stored.isChecked()) {
          stored.decode(codec, unknown -> refuse(unknown, false));
        }
      } catch (CodecException e) {
        if (refusal != null) {
          throw e;
        }
      }
    }

    @SuppressWarnings("ReferenceEquality") // A write that sets an equal value converts it too.
    void storeAs(VersionUse use) {
      if (stored != original) {
        become(asStored(use, stored, index));
      }
    }

    private void become(Value value) {
      stored = value;
      whole = null;
      replacement = null;
      replaced = false;
    }
  }
}
