package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A name that is written, and that decoding gives to nothing. */
final class OutputSlot extends Slot {
  enum Sort {
    /** A computed getter that asks to be stored. Each write replaces its result. */
    SHOWN,
    /** Any other. It is written only once a process has found it stored: see DerivedGetters. */
    COMPUTED,
    /** A field's second name, which is treated likewise. */
    COPY,
    /** A read-only field, which must come out as it is stored. */
    READ_ONLY
  }

  final Sort sort;
  private final BeanPropertyWriter writer;
  private final ConvertedShape shape;
  private final Set<String> foundStored;

  /** For a copy, the field's first name. */
  @Nullable String original;

  OutputSlot(Class<?> holder, Sort sort, BeanPropertyWriter writer, ConvertedShape shape) {
    super(holder, writer.getName());
    this.sort = sort;
    this.writer = writer;
    this.shape = shape;
    foundStored = DerivedGetters.foundStored(holder);
  }

  @Override
  void write(Encoding out, Object holder) throws IOException {
    if ((sort == Sort.COMPUTED || sort == Sort.COPY) && !foundStored.contains(name)) {
      return;
    }
    Object outer = Callbacks.enter(out);
    try {
      writer.serializeAsField(holder, out.json, out.provider());
    } catch (Exception e) {
      throw Creator.failure(place, e);
    } finally {
      Callbacks.enter(outer);
    }
  }

  @Override
  void read(Assembly object, JsonToken token) throws IOException {
    if (sort == Sort.SHOWN || retired || object.in.checked) {
      object.in.json.skipChildren();
    } else {
      object.checkLater(this, Node.read(object.in.json).named(name));
    }
  }

  /** Returns whether a finished object accounts for what was stored under this name. */
  boolean isExplained(Assembly object, Object made, Node stored) throws IOException {
    if (sort == Sort.READ_ONLY
        && new OpenedWriter(writer)
            .omits(
                object.in.binding.mapped().mapper::getSerializerProviderInstance, resultIn(made))) {
      return false;
    }
    if (sort == Sort.READ_ONLY) {
      object.in.at = this;
      new LeafCheck(object.in).judge(shape, stored, resultIn(made));
      return true;
    }
    boolean same = original != null ? object.has(original) : givesBack(object.in, made, stored);
    if (same) {
      DerivedGetters.keepWriting(made.getClass(), name);
    }
    return same;
  }

  private boolean givesBack(Decoding in, Object made, Node stored) {
    try {
      return new LeafCheck(in).givesBackAll(shape, stored, resultIn(made));
    } catch (IOException getterFailed) {
      return false;
    }
  }

  private @Nullable Object resultIn(Object holder) throws IOException {
    try {
      return writer.get(holder);
    } catch (Exception e) {
      throw Creator.failure(place, e);
    }
  }

  Outline.Member asMember() {
    return new Outline.Member(
        name, Set.of(), sort == Sort.SHOWN ? Outline.COMPUTED : shape.kind(), shape, null, false);
  }
}
