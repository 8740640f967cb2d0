package dev.leasehold.internal.key;

import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Counters.Counter;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.wire.Buffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Decides which idle keys stay awake: the few that were called last, and those that are read often,
 * or that other members often call for. The rest are stowed soon after their last call, so that
 * their objects die before a young collection would have to copy them.
 */
public final class Stower {
  /** Which of the stower's queues an entry is in. */
  enum Listing {
    NONE,
    RECENT,
    READ_OFTEN
  }

  private static final int MOST_RECENT = 256;

  /** A member with little memory keeps one recent key for each so many bytes of its cap. */
  private static final int BYTES_PER_RECENT = 32 << 10;

  /** Keys that take no more than this in all cost a collection less than stowing them would. */
  private static final long FEW_KEYS_BYTES = 8 << 20;

  private static final int MOST_RECENT_OF_FEW = 16 << 10;

  /** No record takes more than this share of the cap, since a chunk has room for several. */
  private static final int RECORD_SHARE = 64;

  // What one call of tidy() does at most, beyond stowing what has been woken since the last.
  private static final int MOST_STEPS = 256;
  private static final int MOST_MOVED_BYTES = 128 << 10;

  /** It names the entry, so that a queue keeps no value alive. */
  private record Listed(Entries entries, String name, long sinceNanos) {}

  private final Counters counters;
  private final Deque<Listed> recent = new ArrayDeque<>();
  private final Queue<Listed> readOften = new ArrayDeque<>();

  /** The stowed keys that readers have asked to be woken. */
  private final Queue<Listed> asked = new ConcurrentLinkedQueue<>();

  private final Queue<Entries> untidy = new ArrayDeque<>();
  private final Buffer scratch = new Buffer(0);
  private volatile Runnable wakeEngine = () -> {};
  private long leewayBytes;
  private long tidiedNanos;

  Stower(Counters counters) {
    this.counters = counters;
  }

  void rested(Entries entries, String name, Entry entry) {
    if (entry.listing == Listing.NONE) {
      entry.listing = Listing.RECENT;
      recent.add(new Listed(entries, name, 0));
    }
  }

  /** Keeps the queue short while many keys are each woken only to be given up. */
  void removed(Entries entries, String name) {
    Listed last = recent.peekLast();
    if (last != null && last.entries.equals(entries) && last.name.equals(name)) {
      recent.removeLast();
    }
  }

  /** Any thread may call it. */
  void readOften(Entries entries, String name) {
    asked.add(new Listed(entries, name, 0));
    wakeEngine.run();
  }

  /** Sets what brings about a call of {@link #tidy}, from any thread. */
  public void onAsked(Runnable wake) {
    wakeEngine = wake;
  }

  /**
   * Hears that a key was woken or stowed, and what that did to the heap of those that are awake.
   */
  void changed(Entries entries, int awakeBytes) {
    counters.add(Counter.OWNED_BYTES, awakeBytes);
    if (!entries.untidy) {
      entries.untidy = true;
      untidy.add(entries);
    }
  }

  void count(long moreBytes, long moreLeewayBytes) {
    counters.add(Counter.OWNED_BYTES, moreBytes);

    leewayBytes += moreLeewayBytes;
  }

  /**
   * Returns by how much the stowed keys' arrays may grow, with no more keys, before they are
   * compacted. Keys are evicted as if they had, since giving up one key frees no array.
   */
  public long leewayBytes() {
    return leewayBytes;
  }

  /**
   * Wakes and stows what is due, and returns when to call it again at the latest. The caller must
   * hold no entry of an idle key.
   */
  public long tidy(long nowNanos, long capBytes) {
    tidiedNanos = nowNanos;
    boolean more = wakeAsked(nowNanos);
    more |= reviewReadOften(nowNanos);
    more |= stow(capBytes, MOST_MOVED_BYTES);
    return more
        ? nowNanos
        : readOften.isEmpty()
            ? Long.MAX_VALUE
            : readOften.element().sinceNanos + Tuning.READ_OFTEN_NANOS;
  }

  /** As {@link #tidy}, but it only stows, and brings the count of bytes up to date. */
  public void stow(long capBytes) {
    stow(capBytes, 0);
  }

  private boolean stow(long capBytes, int mostMovedBytes) {
    int mostBytes = (int) Math.min(Cells.MAX_BYTES, capBytes / RECORD_SHARE);
    while (recent.size() > mostRecent(capBytes)) {
      Listed oldest = recent.remove();
      Entry entry = oldest.entries.awake(oldest.name);
      if (entry == null || entry.listing != Listing.RECENT) {
        continue;
      }
      if (isCalledOften(entry, tidiedNanos)) {
        entry.listing = Listing.READ_OFTEN;
        readOften.add(new Listed(oldest.entries, oldest.name, tidiedNanos));
      } else {
        entry.listing = Listing.NONE;
        oldest.entries.stow(oldest.name, entry, scratch, mostBytes);
      }
    }
    int movedBytes = mostMovedBytes;
    for (int left = untidy.size(); left > 0; left--) {
      Entries entries = untidy.remove();
      entries.untidy = entries.tidy(movedBytes);
      if (entries.untidy) {
        untidy.add(entries);
        movedBytes = 0;
      }
    }
    return !untidy.isEmpty();
  }

  private static boolean isCalledOften(Entry entry, long nowNanos) {
    return entry.traffic != null && entry.traffic.isFrequent(nowNanos);
  }

  private long mostRecent(long capBytes) {
    return capBytes >= 8 * FEW_KEYS_BYTES && counters.get(Counter.OWNED_BYTES) < FEW_KEYS_BYTES
        ? MOST_RECENT_OF_FEW
        : Math.min(MOST_RECENT, capBytes / BYTES_PER_RECENT);
  }

  private boolean wakeAsked(long nowNanos) {
    for (int left = MOST_STEPS; left > 0; left--) {
      Listed key = asked.poll();
      if (key == null) {
        return false;
      }
      Entry entry = key.entries.get(key.name);
      if (entry != null && entry.listing != Listing.READ_OFTEN) {
        removed(key.entries, key.name);
        entry.listing = Listing.READ_OFTEN;
        entry.takeRecentUses();
        readOften.add(new Listed(key.entries, key.name, nowNanos));
      }
    }
    return true;
  }

  private boolean reviewReadOften(long nowNanos) {
    for (int left = MOST_STEPS; left > 0; left--) {
      Listed key = readOften.peek();
      if (key == null || nowNanos - key.sinceNanos < Tuning.READ_OFTEN_NANOS) {
        return false;
      }
      readOften.remove();
      Entry entry = key.entries.awake(key.name);
      if (entry == null || entry.listing != Listing.READ_OFTEN) {
        continue;
      }
      if (entry.takeRecentUses() >= IdleKeys.OFTEN || isCalledOften(entry, nowNanos)) {
        readOften.add(new Listed(key.entries, key.name, nowNanos));
      } else {
        entry.listing = Listing.NONE;
        rested(key.entries, key.name, entry);
      }
    }
    return true;
  }

  /** Forgets every key. */
  void clear() {
    recent.clear();
    readOften.clear();
    asked.clear();
    untidy.clear();
    wakeEngine = () -> {};
    leewayBytes = 0;
  }
}
