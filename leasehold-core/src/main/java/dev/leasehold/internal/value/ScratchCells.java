package dev.leasehold.internal.value;

import dev.leasehold.Cell;
import dev.leasehold.Cells;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Procedure;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.json.FieldCarrier;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The scratch copy of some keys that user code works on, so that a throw changes nothing. */
public final class ScratchCells implements Cells {
  private final Scratch<?>[] cells;
  private final Clock clock;

  ScratchCells(List<? extends Codec<?>> codecs, List<Value> values, Clock clock) {
    this.clock = clock;
    cells = new Scratch<?>[values.size()];
    for (int i = 0; i < cells.length; i++) {
      cells[i] = new Scratch<>(codecs.get(i), values.get(i));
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
      if (meetsUnknownFields()) {
        encodeKeeping(new FieldCarrier());
      } else {
        cells[index].encode(isMoved(cells[index]));
      }
    }
    return cells[index].whole(clock);
  }

  /** Gives each key the time to live of its caller's view, or 0 for none. */
  void allowExpiry(List<Long> livesMillis) {
    for (int i = 0; i < cells.length; i++) {
      cells[i].lifeMillis = livesMillis.get(i);
      cells[i].mayExpire = livesMillis.get(i) != 0;
    }
  }

  /** Forgets when a key was to expire, as a put does. */
  public void dropExpiry(int index) {
    cells[index].expiresMillis = ExpiryHeader.NEVER;
  }

  /** Replaces a key's value with one that a build with the same model has encoded. */
  public void put(int index, Value value) {
    cells[index].put(value);
  }

  /** Runs a procedure on these keys, and returns its encoded result. */
  @SuppressWarnings("NullAway") // An argument is null only if the caller passed null.
  public <A, R> Value call(Procedure<A, R> procedure, Value argument) {
    A decoded = argument.decode(procedure.argument());
    if (!argument.encodedHere
        && decoded != null
        && procedure.argument().hasUnknownFields(decoded)) {
      throw new CodecException("The argument has fields that only a newer build knows", null);
    }
    for (Scratch<?> cell : cells) {
      cell.mayStayUnset = true;
    }
    R result = procedure.run(this, decoded);
    for (int i = 0; i < cells.length; i++) {
      cells[i].requireSetIfChanged(i);
    }
    checkAcrossKeys(result);
    boolean unknownArgument = argument.hasUnknownFields(procedure.argument());
    if (!unknownArgument && !meetsUnknownFields()) {
      return Value.encode(procedure.result(), result);
    }
    FieldCarrier write = new FieldCarrier();
    if (argument.bytes() != null && procedure.argument() instanceof JsonCodec<A> json) {
      write.argument(json, argument.bytes(), !argument.encodedHere);
    }
    Supplier<byte[]> shown =
        result != null && procedure.result() instanceof JsonCodec<R> json
            ? write.result(json, result)
            : null;
    encodeKeeping(write);
    return shown == null
        ? Value.encode(procedure.result(), result)
        : Value.checked(procedure.result(), result, shown.get());
  }

  /** Shows the whole write to each codec that looks after its own unknown fields. */
  private void checkAcrossKeys(@Nullable Object result) {
    for (Scratch<?> cell : cells) {
      if (cell.replaced && cell.readUnknownFields()) {
        List<@Nullable Object> before = new ArrayList<>();
        List<@Nullable Object> after = new ArrayList<>();
        for (Scratch<?> other : cells) {
          before.add(other.read);
          after.add(other.replaced ? other.replacement : other.read);
        }
        cell.codec.checkUnknownFields(before, after, result);
      }
    }
  }

  private boolean meetsUnknownFields() {
    for (Scratch<?> cell : cells) {
      if (cell.isInput() && cell.stored.hasUnknownFields(cell.codec)) {
        return true;
      }
    }
    return false;
  }

  /** Encodes all the new values together, since an object may have moved from one to another. */
  private void encodeKeeping(FieldCarrier write) {
    Map<Integer, Supplier<byte[]>> outputs = new HashMap<>();
    for (int i = 0; i < cells.length; i++) {
      Scratch<?> cell = cells[i];
      if (cell.codec instanceof JsonCodec<?> json) {
        byte[] bytes = cell.stored.bytes();
        if (bytes != null && cell.isInput()) {
          write.stored(i, json, bytes, cell.replaced);
        }
        if (cell.replacement != null) {
          outputs.put(i, write.replacement(i, json, cell.replacement, originOf(cell)));
        }
      }
    }
    write.resolve();
    for (int i = 0; i < cells.length; i++) {
      Supplier<byte[]> output = outputs.get(i);
      if (output != null) {
        cells[i].take(output.get());
      } else if (cells[i].replaced) {
        cells[i].encode(isMoved(cells[i]));
      }
    }
  }

  /** Whether a key has been given the very value that another key had. */
  private boolean isMoved(Scratch<?> cell) {
    for (Scratch<?> other : cells) {
      if (other != cell && other.read == cell.replacement && cell.read != cell.replacement) {
        return true;
      }
    }
    return false;
  }

  private FieldCarrier.Origin originOf(Scratch<?> cell) {
    if (isMoved(cell)) {
      return FieldCarrier.Origin.MOVED;
    }
    for (Scratch<?> other : cells) {
      if (other != cell
          && Structure.partsInCommon(cell.replacement, other.read)
              > Structure.partsInCommon(cell.replacement, cell.read)) {
        return FieldCarrier.Origin.MIXED;
      }
    }
    return FieldCarrier.Origin.OWN;
  }

  private static final class Scratch<V> implements Cell<V> {
    private final Codec<V> codec;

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

    private @Nullable V replacement;
    private boolean replaced;

    Scratch(Codec<V> codec, Value stored) {
      this.codec = codec;
      this.stored = stored.bare();
      whole = stored;
      expiresMillis = stored.expiresMillis();
    }

    @Override
    public void expireAfter(@Nullable Duration timeToLive) {
      if (timeToLive == null) {
        lifeMillis = 0;
        expiresMillis = ExpiryHeader.NEVER;
      } else if (mayExpire) {
        lifeMillis = ExpiryHeader.lifeMillis(timeToLive);
      } else {
        throw new IllegalStateException(
            "To give a key a time to live, make the call through table.expiringAfter(...)");
      }
      whole = null;
    }

    Value whole(Clock clock) {
      if (whole == null) {
        whole =
            stored.expiringAt(lifeMillis == 0 ? expiresMillis : clock.expiryMillis() + lifeMillis);
      }
      return whole;
    }

    @Override
    public @Nullable V get() {
      if (replaced) {
        return replacement;
      }
      if (read == null) {
        read = stored.decode(codec);
        if (read != null && mayStayUnset && !stored.isShared() && !stored.encodedHere) {
          handedOut = snapshot(read);
        }
      }
      return read;
    }

    /**
     * Another build's bytes may lack a field whose default differs at each decoding, such as the
     * time, or that a getter fills in. Neither is a change that the code made.
     */
    private Value snapshot(V value) {
      try {
        return Value.of(codec.encode(value));
      } catch (CodecException readOnlyInThisBuild) {
        return Value.ABSENT;
      }
    }

    /** Storing the change instead would be a guess: the code may have meant to discard it. */
    void requireSetIfChanged(int index) {
      if (replaced || read == null || stored.isShared()) {
        return;
      }
      String change = Value.difference(codec, read, stored.decode(codec));
      if (change != null && Value.difference(codec, read, handedOut.decode(codec)) != null) {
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

    boolean readUnknownFields() {
      return read != null && codec.hasUnknownFields(read);
    }

    /** Whether the stored value matters to the write. One that is deleted unread does not. */
    boolean isInput() {
      return read != null || replacement != null;
    }

    void put(Value value) {
      boolean keeps =
          codec instanceof JsonCodec<V> json
              ? value.bytes() != null && (stored.hasUnknownFields(json) || json.mayWriteMore())
              : codec.keepsUnknownFields();
      if (keeps) {
        set(value.decode(codec));
      } else {
        become(value);
      }
    }

    void encode(boolean moved) {
      become(
          replacement == null || codec instanceof JsonCodec || moved
              ? Value.encode(codec, replacement)
              : stored.replacedBy(codec, replacement));
    }

    void take(byte[] encoded) {
      become(Value.checked(codec, Objects.requireNonNull(replacement), encoded));
    }

    private void become(Value value) {
      stored = value;
      whole = null;
      replacement = null;
      replaced = false;
    }
  }
}
