package dev.leasehold.internal.value;

import dev.leasehold.Cell;
import dev.leasehold.Cells;
import dev.leasehold.Codec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The scratch copy of some keys that user code works on, so that a throw changes nothing. */
public final class Sheet implements Cells {
  private final List<Scratch<?>> cells;

  Sheet(List<? extends Codec<?>> codecs, List<Value> values) {
    cells = new ArrayList<>(values.size());
    for (int i = 0; i < values.size(); i++) {
      cells.add(new Scratch<>(codecs.get(i), values.get(i)));
    }
  }

  @Override
  public int size() {
    return cells.size();
  }

  @Override
  @SuppressWarnings("unchecked") // The caller names the table's type.
  public <V> Cell<V> at(int index) {
    return (Cell<V>) cells.get(index);
  }

  /** Returns a key's newest value, encoded. */
  public Value value(int index) {
    return cells.get(index).encoded();
  }

  private static final class Scratch<V> implements Cell<V> {
    private final Codec<V> codec;
    private Value stored;
    private @Nullable V replacement;
    private boolean replaced;

    Scratch(Codec<V> codec, Value stored) {
      this.codec = codec;
      this.stored = stored;
    }

    @Override
    public @Nullable V get() {
      return replaced ? replacement : stored.decode(codec);
    }

    @Override
    public void set(@Nullable V value) {
      replacement = value;
      replaced = true;
    }

    Value encoded() {
      if (replaced) {
        stored = stored.replacedBy(codec, replacement);
        replaced = false;
      }
      return stored;
    }
  }
}
