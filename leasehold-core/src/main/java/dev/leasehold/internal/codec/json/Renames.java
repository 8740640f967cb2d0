package dev.leasehold.internal.codec.json;

import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A renamed field shows as one that is unknown and one that is missing, and must not read as 0. */
final class Renames {
  private Renames() {}

  /** Throws if one of an object's unknown fields could be a known one that it lacks. */
  static void refuse(Class<?> holder, String missing, Class<?> type, List<Node> unknown)
      throws IOException {
    for (Node field : unknown) {
      if (couldBe(field, kindOf(type))) {
        throw perhapsRenamed(holder, field.name, missing);
      }
    }
  }

  /** Returns the kind of JSON that a type takes, or null if it could be any. */
  private static Node.@Nullable Kind kindOf(Class<?> type) {
    if (type == boolean.class || type == Boolean.class) {
      return Node.Kind.TRUTH;
    }
    if (type == String.class || type == char.class || type == UUID.class) {
      return Node.Kind.TEXT;
    }
    return type.isPrimitive() || Number.class.isAssignableFrom(type) ? Node.Kind.NUMBER : null;
  }

  private static boolean couldBe(Node field, Node.@Nullable Kind kind) {
    return kind == null
        || kind == field.kind
        || !field.isScalar()
        || field.kind == Node.Kind.NULL
        || (kind == Node.Kind.NUMBER && field.text.matches("-?[0-9.]+"));
  }

  private static IOException perhapsRenamed(Class<?> type, String stored, String known) {
    return new IOException(
        String.format(
            "A stored %1$s has the unknown field '%2$s' and lacks '%3$s', which may be the same"
                + " field under another name. If so, put @JsonAlias(\"%2$s\") on '%3$s'. If '%2$s'"
                + " is no longer used, put @Retired(\"%2$s\") on the class, and writes drop what it holds, which is then lost. If a newer build has added it, do neither, and use that build",
            type.getName(), stored, known));
  }
}
