package dev.leasehold.internal.codec.json;

import dev.leasehold.Reinterpreted;
import dev.leasehold.Retired;
import java.util.List;
import java.util.stream.Stream;

/** The fields that a class lists as dropped or as changed, and how messages advise listing one. */
public record ListedFields(List<String> retired, List<String> reinterpreted) {
  /** The advice for a field that the class still has. */
  public static final String TO_REINTERPRET =
      "list the field in its class's @Reinterpreted: the next write of each value then stores it as"
          + " this build reads it, and what it held before is lost";

  /** The advice for any change to a class, which loses nothing. */
  public static final String TO_DECLARE =
      "The safe way to move or convert data is a declared version: see Codecs.versioned";

  static ListedFields of(Class<?> type) {
    Retired dropped = type.getAnnotation(Retired.class);
    Reinterpreted changed = type.getAnnotation(Reinterpreted.class);
    return new ListedFields(
        dropped == null ? List.of() : List.of(dropped.value()),
        changed == null ? List.of() : List.of(changed.value()));
  }

  /** Returns them as a part of the class's description, of which receipts keep a digest. */
  String asText() {
    List<String> all = Stream.concat(retired.stream(), reinterpreted.stream()).toList();
    return "/" + (all.isEmpty() ? "" : all);
  }

  /** Refuses a class that stores a field which it says that it drops. */
  static IllegalArgumentException stillStored(Class<?> type, String name) {
    return new IllegalArgumentException(
        "%s lists \"%s\" in @Retired, but still stores it. To drop the field and lose what it holds, remove it from the class. To keep it and accept a change to it, %s"
            .formatted(type.getName(), name, TO_REINTERPRET));
  }
}
