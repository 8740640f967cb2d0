package dev.leasehold.internal.receipt;

import dev.leasehold.Limits;
import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.LongMap;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Receipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The small receipts in a busy key's row, as the bytes that the row stores. A member's ids rise,
 * and it settles them in about that order. So each member's receipts are a queue in a few arrays,
 * and a commit copies them in a few pieces.
 */
final class PackedReceipts {
  /** So it has no receipt whose result the archive would replace with a digest. */
  private static final int MOST_RESULT_BYTES = Limits.MAX_REMEMBERED_UPDATE_BYTES;

  /** Stands for the issue time of a receipt that has been removed. */
  private static final long GONE = Long.MIN_VALUE;

  private final LongMap<OfMember> byMember = new LongMap<>();
  private final List<OfMember> members = new ArrayList<>();
  private @Nullable OfMember last;
  private int size;
  private long bytes;

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  /** Takes the receipt of one of the library's ids, unless it is large or out of order. */
  boolean add(Receipt receipt) {
    RequestId id = receipt.id();
    if (!id.generated() || receipt.dataBytes() > MOST_RESULT_BYTES || id.issuedAtMillis() == GONE) {
      return false;
    }
    OfMember queue = of(id);
    if (queue == null) {
      queue = new OfMember(id.member());
      byMember.put(id.member(), queue);
      members.add(queue);
    }
    return queue.add(receipt);
  }

  @Nullable Receipt find(RequestId id) {
    OfMember queue = of(id);
    int at = queue == null ? -1 : queue.indexOf(id);
    return queue == null || at < 0 ? null : queue.get(at);
  }

  /** Returns whether it had the receipt. */
  boolean remove(RequestId id) {
    OfMember queue = of(id);
    int at = queue == null ? -1 : queue.indexOf(id);
    if (queue != null && at >= 0) {
      queue.remove(at);
    }
    return at >= 0;
  }

  private @Nullable OfMember of(RequestId id) {
    if (last == null || last.member != id.member()) {
      last = byMember.get(id.member());
    }
    return last;
  }

  /** Removes the receipts that were issued before a time, and returns them, the oldest first. */
  List<Receipt> takeBefore(long millis) {
    List<Receipt> taken = new ArrayList<>(0);
    for (OfMember queue : members) {
      // A member's times rise with its numbers, so none is much older than its first.
      for (int at = queue.first; at < queue.end && queue.issuedMillis[at] < millis; at++) {
        if (queue.issuedMillis[at] != GONE) {
          taken.add(queue.get(at));
          queue.remove(at);
        }
      }
    }
    taken.sort(Comparator.comparingLong(receipt -> receipt.id().issuedAtMillis()));
    return taken;
  }

  /** Writes them as a {@link Ledger} does, and forgets the members that have stopped calling. */
  void put(Buffer out) {
    for (int i = members.size() - 1; i >= 0; i--) {
      OfMember queue = members.get(i);
      if (queue.first < queue.end) {
        queue.put(out);
      } else if (!queue.wasUsed) {
        members.remove(i);
        byMember.remove(queue.member);
        last = null;
      }
      queue.wasUsed = false;
    }
  }

  /** One member's receipts, by rising sequence. Those from first to end may have gaps. */
  private final class OfMember {
    final long member;
    long[] sequences = new long[4];
    long[] issuedMillis = new long[4];

    /** Where each begins among the bytes, and where the last ends. */
    int[] starts = new int[5];

    final Buffer encoded = new Buffer(256);
    int first;
    int end;
    boolean wasUsed;

    OfMember(long member) {
      this.member = member;
    }

    boolean add(Receipt receipt) {
      RequestId id = receipt.id();
      if (first < end && id.sequence() <= sequences[end - 1]) {
        return false;
      } else if (end == sequences.length) {
        makeRoom();
      }
      sequences[end] = id.sequence();
      issuedMillis[end] = id.issuedAtMillis();
      Encodings.putReceipt(encoded.writeBoolean(false), receipt);
      starts[++end] = encoded.writerIndex();
      wasUsed = true;
      size++;
      bytes += starts[end] - starts[end - 1];
      return true;
    }

    int indexOf(RequestId id) {
      if (first == end || id.sequence() > sequences[end - 1]) {
        return -1;
      }
      int at =
          sequences[first] == id.sequence()
              ? first
              : Arrays.binarySearch(sequences, first, end, id.sequence());
      return at >= 0 && issuedMillis[at] == id.issuedAtMillis() && issuedMillis[at] != GONE
          ? at
          : -1;
    }

    Receipt get(int at) {
      return Encodings.getReceipt(new Buffer(encoded.array()).readerIndex(starts[at] + 1));
    }

    void remove(int at) {
      issuedMillis[at] = GONE;
      size--;
      bytes -= starts[at + 1] - starts[at];
      while (first < end && issuedMillis[first] == GONE) {
        first++;
      }
    }

    void put(Buffer out) {
      for (int from = first; from < end; ) {
        int to = endOfRun(from);
        out.writeBytes(encoded.array(), starts[from], starts[to] - starts[from]);
        from = to + 1;
      }
    }

    /** Returns the first gap from there on, or the end. */
    private int endOfRun(int from) {
      int to = from;
      while (to < end && issuedMillis[to] != GONE) {
        to++;
      }
      return to;
    }

    /** Closes the gaps, and grows until two thirds are free. */
    private void makeRoom() {
      int kept = 0;
      int keptBytes = 0;
      for (int from = first; from < end; ) {
        int to = endOfRun(from);
        int shift = starts[from] - keptBytes;
        int length = starts[to] - starts[from];
        System.arraycopy(encoded.array(), starts[from], encoded.array(), keptBytes, length);
        for (int at = from; at < to; at++, kept++) {
          sequences[kept] = sequences[at];
          issuedMillis[kept] = issuedMillis[at];
          starts[kept] = starts[at] - shift;
        }
        keptBytes += length;
        from = to + 1;
      }
      first = 0;
      end = kept;
      starts[end] = keptBytes;
      encoded.writerIndex(keptBytes);
      if (3 * kept > sequences.length) {
        sequences = Arrays.copyOf(sequences, 3 * kept);
        issuedMillis = Arrays.copyOf(issuedMillis, 3 * kept);
        starts = Arrays.copyOf(starts, 3 * kept + 1);
      }
    }
  }
}
