package dev.leasehold.server.coordinator;

import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.StopWaiting;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;

/** The acquires that wait, at a partition's leader, for a silent owner to lose its key. */
final class Waiters {
  private static final int MAX_WAITERS = 500_000;

  /** How long a key's wait is remembered with no waiter, as between a deadline and a retry. */
  private static final long LINGER_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  /** After this long a waiter is told the owner's name, in case its withdrawal was lost. */
  private static final long LONGEST_WAIT_NANOS = 15_000 * Timing.MILLISECOND_NANOS;

  /** A round that looked at every wait of a mass failure would hold up the expiry itself. */
  private static final int MOST_PRUNED_AT_ONCE = 4096;

  private final DirectoryTable table;
  private final Map<Key, Wait> waits = new LinkedHashMap<>();

  /** So that an expiry costs only its own member's waits, when many die together. */
  private final Map<Long, Awaited> byOwner = new LinkedHashMap<>();

  private final Map<Long, Queue<Wait>> orphans = new LinkedHashMap<>();
  private final Map<Long, Integer> wins = new HashMap<>();
  private final long mostBytes;
  private int size;
  private long bytes;

  record Waiter(Caller caller, Acquire acquire, long sinceNanos) {
    long member() {
      return acquire.member().id();
    }
  }

  /** The waits for one owner's keys, oldest first. */
  static final class Awaited {
    final Set<Wait> waits = new LinkedHashSet<>();

    /** The keys that the owner has released since the first of these waits. */
    long releases;
  }

  /** All who wait for one key. */
  static final class Wait {
    final Key key;
    final Placement placement;
    final long sinceNanos;
    final List<Waiter> waiters = new ArrayList<>(2);

    /** The member that began it. Reading that from its waiter would cost four cache misses. */
    long firstMember;

    boolean ended;
    long wantedNanos;
    long nextRecallNanos;

    /** The recalls since the owner last released any key, and its count of releases then. */
    int recalls;

    long releases;

    Wait(Key key, Placement placement, long sinceNanos) {
      this.key = key;
      this.placement = placement;
      this.sinceNanos = sinceNanos;
    }
  }

  Waiters(DirectoryTable table, long mostBytes) {
    this.mostBytes = mostBytes;
    this.table = table;
  }

  /** Adds a waiter, and returns whether there was room. A resend takes no more. */
  boolean add(Caller caller, Acquire acquire, Placement placement, long now) {
    if (size >= MAX_WAITERS || waits.size() >= MAX_WAITERS || bytes >= mostBytes) {
      return false;
    }
    Wait wait = waits.get(acquire.key());
    if (wait == null) {
      wait = new Wait(acquire.key(), placement, now);
      wait.firstMember = acquire.member().id();
      waits.put(wait.key, wait);
      bytes += bytesOf(wait);
      byOwner.computeIfAbsent(placement.owner().id(), owner -> new Awaited()).waits.add(wait);
    }
    wait.wantedNanos = now;
    if (wait.waiters.isEmpty()
        || wait.waiters.stream().noneMatch(waiter -> waiter.caller.equals(caller))) {
      wait.waiters.add(new Waiter(caller, acquire, now));
      count(wait, 1);
    }
    return true;
  }

  private void count(Wait wait, int moreWaiters) {
    size += moreWaiters;
    bytes += (long) moreWaiters * DirectoryMemory.bytesOfRequest(wait.key);
  }

  /** A wait outlasts its waiters, and has fewer objects than a request. */
  private static int bytesOf(Wait wait) {
    return DirectoryMemory.bytesOfRequest(wait.key) / 2;
  }

  /** Removes the member's oldest wait for the key, since it may already have begun another. */
  void withdraw(StopWaiting stop, long now) {
    Wait wait = waits.get(stop.key());
    if (wait == null || wait.placement.owner().id() != stop.silentMember()) {
      return;
    }
    for (int i = 0; i < wait.waiters.size(); i++) {
      if (wait.waiters.get(i).member() == stop.member()) {
        wait.waiters.remove(i);
        wait.wantedNanos = now;
        // A waiter withdraws when the owner answers it, so that owner is only slow.
        wait.recalls = wait.waiters.isEmpty() ? 0 : wait.recalls;
        count(wait, -1);
        return;
      }
    }
  }

  /** Lines up the keys whose owner has expired, and starts a new count of who wins them. */
  void findOrphans() {
    wins.clear();
    for (Long owner : byOwner.keySet().stream().filter(table::expired).toList()) {
      for (Wait wait : Objects.requireNonNull(byOwner.remove(owner)).waits) {
        orphans.computeIfAbsent(wait.firstMember, member -> new ArrayDeque<>()).add(wait);
      }
    }
  }

  boolean hasOrphans() {
    return !orphans.isEmpty();
  }

  /**
   * Ends the next wait for an orphaned key, and returns its waiters as {@link #wake} does. One
   * waiter's keys come together, so that its grants share a packet, and then its claims and its
   * commits do too.
   */
  List<Waiter> wakeOrphan() {
    Iterator<Queue<Wait>> waiters = orphans.values().iterator();
    Queue<Wait> keys = waiters.next();
    Wait wait = keys.remove();
    if (keys.isEmpty()) {
      waiters.remove();
    }
    return wait.ended ? List.of() : wake(wait.key);
  }

  private void forget(Wait wait) {
    wait.ended = true;
    bytes -= bytesOf(wait);
    long owner = wait.placement.owner().id();
    Awaited ofOwner = byOwner.get(owner);
    if (ofOwner != null && ofOwner.waits.remove(wait) && ofOwner.waits.isEmpty()) {
      byOwner.remove(owner);
    }
  }

  /**
   * Removes a key's waiters, and returns them with the one that should get it first. Keys that
   * several members want are the hot ones, so they are dealt out evenly, whoever asked first and
   * however few other keys a member has.
   */
  List<Waiter> wake(Key key) {
    Wait wait = waits.isEmpty() ? null : waits.remove(key);
    if (wait == null) {
      return List.of();
    }
    forget(wait);
    List<Waiter> woken = wait.waiters;
    count(wait, -woken.size());
    woken.removeIf(waiter -> table.expired(waiter.member()));
    if (woken.size() > 1) {
      Waiter winner =
          Collections.min(
              woken,
              Comparator.comparingInt((Waiter waiter) -> wins.getOrDefault(waiter.member(), 0))
                  .thenComparingLong(waiter -> table.keysOf(waiter.member())));
      wins.merge(winner.member(), 1, Integer::sum);
      Collections.swap(woken, 0, woken.indexOf(winner));
    }
    return woken;
  }

  /**
   * Drops the waiters that have expired or waited too long, and the keys that nobody wants. Each
   * call goes on where the last one stopped.
   */
  void prune(long now, BiConsumer<Caller, Placement> giveUp) {
    List<Wait> kept = new ArrayList<>();
    Iterator<Wait> all = waits.values().iterator();
    for (int left = MOST_PRUNED_AT_ONCE; left > 0 && all.hasNext(); left--) {
      Wait wait = all.next();
      for (Iterator<Waiter> each = wait.waiters.iterator(); each.hasNext(); ) {
        Waiter waiter = each.next();
        if (table.expired(waiter.member()) || now - waiter.sinceNanos >= LONGEST_WAIT_NANOS) {
          each.remove();
          count(wait, -1);
          wait.wantedNanos = now;
          giveUp.accept(waiter.caller, wait.placement);
        }
      }
      all.remove();
      if (wait.waiters.isEmpty() && now - wait.wantedNanos >= LINGER_NANOS) {
        forget(wait);
      } else {
        kept.add(wait);
      }
    }
    kept.forEach(wait -> waits.put(wait.key, wait));
  }

  /**
   * Notes that an owner has given a key up, which shows that it is working through its recalls.
   *
   * @return how many recalls that took
   */
  int released(long owner, Key key) {
    Awaited ofOwner = byOwner.get(owner);
    if (ofOwner != null) {
      ofOwner.releases++;
    }
    Wait wait = waits.get(key);
    return wait == null ? 0 : wait.recalls;
  }

  /** Returns the waits for each owner that has not expired. */
  Collection<Awaited> byOwner() {
    return byOwner.values();
  }

  boolean isEmpty() {
    return waits.isEmpty();
  }

  List<Key> keys() {
    return List.copyOf(waits.keySet());
  }

  boolean has(Key key) {
    return waits.containsKey(key);
  }

  int size() {
    return size;
  }
}
