package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;

/**
 * A name that is read and never written, such as a former field's that a setter converts. A write
 * would drop what is stored under it, so that must be empty unless the name is retired.
 */
final class InputSlot extends Slot {
  private final Property target;

  InputSlot(Class<?> holder, Property target) {
    super(holder, target.name);
    this.target = target;
    aliases = target.aliases;
  }

  @Override
  void write(Encoding out, Object holder) {}

  @Override
  void read(Assembly object, JsonToken token) throws IOException {
    Node stored = Node.read(object.in.json);
    if (!stored.isEmpty()) {
      object.in.changed("it is read, but never written");
      object.converts = true;
    }
    object.give(target, ((ConvertedShape) target.shape).convert(object.in, stored));
    object.in.forgetEchoes();
  }
}
