package dev.leasehold.server.replication;

import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.rpc.LogMark;
import dev.leasehold.server.replication.log.DamagedDiskException;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far a group's log got under each of its leaders, so that it can tell whether it still holds
 * what a caller has been answered from. A term alone would not do, since a group whose disks were
 * set back uses its terms and indexes again. So each leader's first entry has a random number.
 *
 * <p>All of this is replicated: it follows from the log, and is kept beside each snapshot.
 */
final class Reigns {
  /** No role's entry starts with either. Three numbers follow. */
  private static final byte[] REIGN = "\u00ffgroup reign ".getBytes(StandardCharsets.ISO_8859_1);

  private static final byte[] LOSS = "\u00ffgroup loss ".getBytes(StandardCharsets.ISO_8859_1);
  private static final int THREE_NUMBERS = 3 * Long.BYTES;
  private static final String FILE = "reigns";

  /** A mark from before so many elections is not checked. */
  static final int MOST_KEPT = 1024;

  /** Where each reign before the newest ended, by its term. */
  private final TreeMap<Long, LogMark> ended = new TreeMap<>();

  private @Nullable LogMark newest;
  private long forgottenTerm;

  /**
   * The last history whose beginning is known. It is positive if that began from empty folders with
   * no operator's order, and negative if trust-disk began it. Releases before 0.10.0 note only the
   * first kind, and pass over the second.
   */
  private long origin;

  /** The term in which a loss was last logged. */
  private long lossTerm;

  /** Returns the entry that a leader must append before any other, once the group can read it. */
  static byte[] beginning(long term, long nonce, long origin) {
    return entry(REIGN, term, nonce, origin);
  }

  /**
   * Returns the entry by which the leader of a term halts the group. A leader that lacks the mark
   * only because it has been deposed cannot commit it.
   */
  static byte[] loss(long term, LogMark missing) {
    return entry(LOSS, term, missing.term(), missing.index());
  }

  private static byte[] entry(byte[] kind, long first, long second, long third) {
    ByteBuffer entry = ByteBuffer.allocate(kind.length + THREE_NUMBERS);
    return entry.put(kind).putLong(first).putLong(second).putLong(third).array();
  }

  private static @Nullable ByteBuffer numbersOf(byte[] kind, byte[] entry) {
    return entry.length == kind.length + THREE_NUMBERS
            && Arrays.equals(entry, 0, kind.length, kind, 0, kind.length)
        ? ByteBuffer.wrap(entry, kind.length, THREE_NUMBERS)
        : null;
  }

  /** Takes each committed entry, and returns whether it was one of this class's own. */
  boolean apply(long index, byte[] entry) {
    ByteBuffer reign = numbersOf(REIGN, entry);
    if (reign != null) {
      begin(new LogMark(reign.getLong(), reign.getLong(), index));
      long noted = reign.getLong();
      origin = noted == 0 ? origin : noted;
      return true;
    }
    if (newest != null) {
      newest = new LogMark(newest.term(), newest.nonce(), index);
    }
    ByteBuffer loss = numbersOf(LOSS, entry);
    if (loss != null) {
      lossTerm = loss.getLong();
    }
    return loss != null;
  }

  private void begin(LogMark next) {
    if (newest != null) {
      Invariant.check(
          next.term() > newest.term(), "a term has one leader, and terms rise in the log");
      ended.put(newest.term(), newest);
    }
    newest = next;
    if (ended.size() > MOST_KEPT) {
      forgottenTerm = ended.pollFirstEntry().getKey();
    }
  }

  /** Returns the last entry that has been applied, or null before the first reign. */
  @Nullable LogMark newest() {
    return newest;
  }

  /** Whether the entries up to a mark have been applied here, as far as that can be told. */
  boolean holds(LogMark mark) {
    LogMark end = newest != null && newest.term() == mark.term() ? newest : ended.get(mark.term());
    return end == null
        ? mark.term() <= forgottenTerm
        : end.nonce() == mark.nonce() && end.index() >= mark.index();
  }

  long unorderedHistory() {
    return Math.max(0, origin);
  }

  /** Returns the {@link #origin} as the leader of a new term must log it. */
  long originFor(long term, boolean founder) {
    if (founder) {
      return Terms.history(term);
    }
    return Terms.leapsPast(term, newest == null ? 0 : newest.term())
        ? -Terms.history(term)
        : origin;
  }

  /** Returns the term of the loss that halts a group in this term, or 0. A new history ends it. */
  long lossIn(long term) {
    return Terms.history(term) > Terms.history(lossTerm) ? 0 : lossTerm;
  }

  /** Adds the present state to a role's snapshot. */
  Role.Snapshot addTo(Role.Snapshot snapshot) {
    if (newest == null && lossTerm == 0) {
      return snapshot;
    }
    Map<Long, LogMark> all = new TreeMap<>(ended);
    if (newest != null) {
      all.put(newest.term(), newest);
    }
    ByteBuffer out = ByteBuffer.allocate(THREE_NUMBERS * (1 + all.size()));
    out.putLong(forgottenTerm).putLong(origin).putLong(lossTerm);
    all.values().forEach(end -> out.putLong(end.term()).putLong(end.nonce()).putLong(end.index()));
    return folder -> {
      snapshot.writeTo(folder);
      Files.write(
          folder.resolveSibling(FILE),
          out.array(),
          StandardOpenOption.CREATE_NEW,
          StandardOpenOption.SYNC);
    };
  }

  /** Reads what lies beside a role's snapshot folder. */
  static Reigns restore(Path folder) throws IOException {
    Reigns reigns = new Reigns();
    Path file = folder.resolveSibling(FILE);
    if (Files.exists(file)) {
      ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file));
      try {
        reigns.forgottenTerm = in.getLong();
        reigns.origin = in.getLong();
        reigns.lossTerm = in.getLong();
        while (in.hasRemaining()) {
          reigns.begin(new LogMark(in.getLong(), in.getLong(), in.getLong()));
        }
      } catch (BufferUnderflowException e) {
        throw new DamagedDiskException("The snapshot file " + file + " is damaged");
      }
    }
    return reigns;
  }
}
