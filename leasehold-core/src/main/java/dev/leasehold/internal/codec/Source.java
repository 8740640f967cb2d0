package dev.leasehold.internal.codec;

import dev.leasehold.Codec;

/** Where the bytes come from that the program is about to be shown. */
@FunctionalInterface
public interface Source {
  /** Stands for the table of an argument, a result or an event, which is in none. */
  String NO_TABLE = "";

  /** That of bytes which may be the only copy of what they hold. */
  Source ONLY_COPY =
      (codec, unknown) -> {
        throw unknown.refusal();
      };

  /** Hears what the program will not be shown of them. It throws if they must not be shown so. */
  void missed(Codec<?> codec, UnknownFields unknown);

  /** Returns that of a key's present value. */
  static Source ofKey(String table, String key) {
    return (codec, unknown) -> OutdatedTypes.read(codec, unknown, table, table + "/" + key);
  }
}
