package dev.leasehold.internal.net;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A message for a peer whose level is not known yet. Each of its forms is encoded at once, so what
 * the peer gets cannot depend on what becomes of the sender's arrays meanwhile.
 */
final class Unfitted {
  private final Map<Level, Message> forms = new EnumMap<>(Level.class);
  private int bytes;

  private record Encoded(int tag, byte[] fields, boolean mayBeOvertaken) implements Message {
    @Override
    public void write(Buffer out) {
      out.writeBytes(fields);
    }
  }

  Unfitted(Message message) {
    Message previous = null;
    Encoded encoded = null;
    for (Level level : Level.values()) {
      Message form = message.at(level);
      if (form != null) {
        if (!form.equals(previous)) {
          encoded = new Encoded(form.tag(), Wire.toBytes(form::write), form.mayBeOvertaken());
          bytes += Outbox.checkedLength(form, 1 + encoded.fields.length);
          previous = form;
        }
        forms.put(level, Objects.requireNonNull(encoded));
      }
    }
  }

  /** Returns what a peer of that level is sent, if anything. */
  @Nullable Message at(Level level) {
    return forms.get(level);
  }

  /** Returns the size of all its forms together. */
  int bytes() {
    return bytes;
  }
}
