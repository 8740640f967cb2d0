package dev.leasehold.server.inspect;

import dev.leasehold.internal.codec.PlainCodecs;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.util.Set;

/**
 * How an operator has given a value. Its bytes do not show that: eight of them are a text and a
 * number alike.
 */
enum Spelling {
  TEXT,
  NUMBER,
  BYTES;

  private static final Set<String> OF_NUMBERS = Set.of(PlainCodecs.INT64.kind());
  private static final Set<String> OF_TEXTS = Set.of(PlainCodecs.STRING.kind(), JsonCodec.KIND);

  /** Whether a table that admits these kinds of codec can hold a value that is given so. */
  boolean suits(Set<String> kinds) {
    return switch (this) {
      case TEXT -> !kinds.equals(OF_NUMBERS);
      case NUMBER -> kinds.isEmpty() || !OF_TEXTS.containsAll(kinds);
      case BYTES -> true;
    };
  }

  /** Says why it does not. */
  String misfit() {
    return this == TEXT
        ? "it is a text, and the table holds numbers. Give it as an int64"
        : "it is an int64, and the table holds texts";
  }
}
