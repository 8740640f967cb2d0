package dev.leasehold.server.store;

import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.wire.Message;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All kinds of attached record. A new one is added here, and needs no other shared code changed.
 */
final class Kinds {
  static final List<Kind> ALL =
      List.of(
          new ErasureMarks(),
          new HistoryLayout(),
          new FeedLayout(),
          new TimerLayout(),
          new ReceiptLayout(),
          new OwedErasures(),
          new IndexLayout());

  private static final @Nullable Kind[] BY_FIRST_BYTE = new Kind[1 << Byte.SIZE];

  static {
    for (Kind kind : ALL) {
      for (byte first : kind.firstBytes()) {
        Invariant.check(BY_FIRST_BYTE[first] == null, "one kind uses a first byte");
        BY_FIRST_BYTE[first] = kind;
      }
    }
  }

  /** The end of the records that all replicas have alike. */
  static final byte[] END = {
    (byte)
        (IntStream.range(0, BY_FIRST_BYTE.length)
                .filter(first -> BY_FIRST_BYTE[first] != null && BY_FIRST_BYTE[first].isShared())
                .max()
                .orElseThrow()
            + 1)
  };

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

  static boolean isReadByKey(byte[] period) {
    Kind kind = of(period);
    return kind != null && kind.isReadByKey();
  }

  static Storage.@Nullable Index indexOf(byte[] recordKey) {
    Kind kind = of(recordKey);
    return kind == null ? null : kind.indexOf(recordKey);
  }

  static byte @Nullable [] groupOf(byte[] recordKey) {
    Kind kind = of(recordKey);
    return kind == null ? null : kind.groupOf(recordKey);
  }

  static Message.Reader steps() {
    return ALL.stream().map(Kind::steps).reduce(Message.Reader::or).orElseThrow();
  }
}
