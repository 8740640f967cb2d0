package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.util.List;

/** One name in a stored object. */
abstract sealed class Slot permits Property, OutputSlot, InputSlot {
  final String name;
  final SerializedString quoted;

  /** Its class's name and its own, for messages. */
  final String place;

  /** Whether its class lists it in {@code Retired} or {@code Reinterpreted}. */
  boolean retired;

  List<String> aliases = List.of();

  Slot(Class<?> holder, String name) {
    this.name = name;
    quoted = new SerializedString(name);
    place = holder.getName().concat(".").concat(name);
  }

  boolean has(String storedName) {
    return name.equals(storedName) || aliases.contains(storedName);
  }

  /** Writes its name and its value, or nothing if it is left out. */
  abstract void write(Encoding out, Object holder) throws IOException;

  /** Reads the value that starts with the parser's current token. */
  abstract void read(Assembly object, JsonToken token) throws IOException;
}
