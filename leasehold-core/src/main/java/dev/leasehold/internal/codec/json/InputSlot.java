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
    if (!stored.isEmpty() && !retired) {
      throw new Decoding.Changed(
          place,
          "it is read, but never written",
          "list the field in its class's @Retired: writes then drop it, and whatever your code has"
              + " not moved into another field is lost");
    }
    Object value = ((ConvertedShape) target.shape).convert(object.in, stored);
    if (stored.isEmpty()) {
      object.give(target, value);
    } else {
      object.giveFormer(target, value);
    }
    object.in.forgetEchoes();
  }
}
