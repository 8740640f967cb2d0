package dev.leasehold.audit.member;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Transaction;
import dev.leasehold.UpdateFailedException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Tries each documented limit, at it and one past it. It throws if one is not as documented. */
final class LimitProbe {
  private static final int TRIES = 10;
  private static final int MIB = 1 << 20;

  private static final Transaction<Long, Void> FILL =
      new Transaction<>(
          "fill",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cells, bytes) -> {
            for (int i = 0; i < cells.size(); i++) {
              cells.<byte[]>at(i).set(new byte[bytes.intValue()]);
            }
            return null;
          });

  private final Leasehold leasehold;
  private final Table<byte[]> table;

  LimitProbe(Leasehold leasehold) {
    this.leasehold = leasehold;
    table = leasehold.table("limits", Codecs.bytes());
  }

  void run() {
    byte[] largest = new byte[4 * MIB];
    new Random(1).nextBytes(largest);
    String longest = "é".repeat(512);
    persist(() -> table.put(longest, largest));
    rejects("a long key", () -> table.put(longest + "x", new byte[1]));
    rejects("an empty key", () -> table.get(""));
    rejects("a large value", () -> table.put(longest, new byte[4 * MIB + 1]));
    fails(
        "a large value from an update",
        UpdateFailedException.class,
        () -> table.update(longest, old -> new byte[4 * MIB + 1]));
    persist(() -> require("the largest value", Arrays.equals(largest, table.get(longest))));

    persist(() -> leasehold.table("t".repeat(128), Codecs.bytes()).get("key"));
    rejects("a long table name", () -> leasehold.table("t".repeat(129), Codecs.bytes()));
    persist(() -> table.delete(longest, RequestId.of("r".repeat(128), Instant.now())));
    rejects("a long request id", () -> RequestId.of("r".repeat(129), Instant.now()));

    persist(() -> leasehold.transact(FILL, keys(16), 1L));
    rejects(
        "a wide transaction",
        () -> leasehold.transact(FILL, keys(Limits.MAX_TRANSACTION_KEYS + 1), 2L));
    rejects(
        "a key that is listed twice",
        () -> leasehold.transact(FILL, List.of(table.key("0"), table.key("0")), 2L));
    fails(
        "a large transaction",
        UpdateFailedException.class,
        () -> leasehold.transact(FILL, keys(16), MIB + 1L));
    rejects("a wide getAll", () -> table.getAll(names(10_001)));
    persist(
        () -> {
          Collection<byte[]> found = table.getAll(names(10_000)).values();
          require(
              "what the rejected transactions left",
              found.size() == 16 && found.stream().allMatch(value -> value.length == 1));
        });
  }

  private List<TableKey<byte[]>> keys(int count) {
    return names(count).stream().map(table::key).toList();
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj(Integer::toString).toList();
  }

  private static void rejects(String what, Runnable call) {
    fails(what, IllegalArgumentException.class, call);
  }

  private static void fails(String what, Class<?> expected, Runnable call) {
    try {
      persist(call);
    } catch (RuntimeException e) {
      require(what + " (" + e + ")", expected.isInstance(e));
      return;
    }
    throw new AssertionError(what + " was accepted");
  }

  /** Repeats a call that times out. Each of them may safely run twice. */
  static void persist(Runnable call) {
    for (int tries = 1; ; tries++) {
      try {
        call.run();
        return;
      } catch (NotAppliedException | OutcomeUnknownException e) {
        if (tries == TRIES) {
          throw e;
        }
      }
    }
  }

  static void require(String what, boolean holds) {
    if (!holds) {
      throw new AssertionError(what + " is not as documented");
    }
  }
}
