package dev.leasehold.server.store;

import java.util.Arrays;
import dev.leasehold.internal.member.Invariant;
import java.util.List;
import org.jspecify.annotations.Nullable;
/** All kinds of attached record. A new one is added here, and needs no other shared code changed. */
final class Kinds {
  static final List<Kind> ALL = List.of(new HistoryLayout(), new FeedLayout(), new TimerLayout());

  private static final @Nullable Kind[] BY_FIRST_BYTE = new Kind[1 << Byte.SIZE];

  static {
    for (Kind kind : ALL) {
      for (byte first : kind.firstBytes()) {
        Invariant.check(BY_FIRST_BYTE[first] == null, "one kind uses a first byte");
        BY_FIRST_BYTE[first] = kind;
      }
    }
  }

  private Kinds() {}

  /** Returns a record's kind, or null if it is not an attached one. */
  static @Nullable Kind of(byte[] recordKey) {
    return BY_FIRST_BYTE[Byte.toUnsignedInt(recordKey[0])];
  }

  /** Returns what the keys in a record's period start with, or null if it is in none. */
  static byte @Nullable [] periodOf(byte[] recordKey) {
    Kind kind = of(recordKey);
    int length = kind == null ? 0 : kind.periodLength(recordKey);
    return length == 0 || length > recordKey.length ? null : Arrays.copyOf(recordKey, length);
  }

  static boolean isLookedUp(byte[] period) {
    Kind kind = of(period);
    return kind != null && kind.isLookedUp();
  }
}
