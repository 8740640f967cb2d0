package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Deletes one replica's {@link ErasedTimers} a page at a time, between the steps of its log. */
final class TimerSweep {
  private static final int PAGE_TIMERS = 256;

  /** About four times what a deletion takes, so that most of the thread is left for serving. */
  private static final long PAUSE_NANOS_PER_TIMER = 40_000;

  private static final long CONGESTED_PAUSE_NANOS = 100 * Timing.MILLISECOND_NANOS;

  private final Storage storage;
  private final ErasedTimers erased;
  private final BiConsumer<Key, String> remove;
  private @Nullable Place next;
  private long resumeNanos = Long.MIN_VALUE;
  private boolean reading;
  private boolean stopped;

  /** How far the sweep after one erasure has come among its key's names. */
  private record Place(Key key, long version, byte[] from) {}

  TimerSweep(Storage storage, ErasedTimers erased, BiConsumer<Key, String> remove) {
    this.storage = storage;
    this.erased = erased;
    this.remove = remove;
  }

  /** Returns when another turn is needed. */
  long endTurn(Env env) {
    if (reading || erased.keys().isEmpty()) {
      return Long.MAX_VALUE;
    }
    long now = env.clock().nanos();
    if (storage.congested()) {
      resumeNanos = now + CONGESTED_PAUSE_NANOS;
    }
    if (now < resumeNanos) {
      return resumeNanos;
    }
    Place place = next != null && isCurrent(next) ? next : startOf(erased.keys().iterator().next());
    reading = true;
    Tasks.then(
        read(place),
        env,
        page -> {
          reading = false;
          resumeNanos = env.clock().nanos() + page.size() * PAUSE_NANOS_PER_TIMER;
          next = !stopped && isCurrent(place) ? delete(place, page) : null;
        });
    return Long.MAX_VALUE;
  }

  /** Deletes all of a key's hidden timers now, however long that takes. */
  void finish(Key key) {
    Place place = erased.versionOf(key) == 0 ? null : startOf(key);
    while (place != null) {
      place = delete(place, read(place).join());
    }
  }

  /** Hears that the storage is about to be replaced or closed. */
  void stop() {
    stopped = true;
  }

  private Place startOf(Key key) {
    return new Place(key, erased.versionOf(key), TimerLayout.namesOf(key));
  }

  private boolean isCurrent(Place place) {
    return place.version == erased.versionOf(place.key);
  }

  private CompletableFuture<List<Storage.Entry>> read(Place place) {
    byte[] end = TimerLayout.endOf(TimerLayout.namesOf(place.key));
    return storage.readSorted(
        Storage.Index.TIMERS,
        records -> {
          List<Storage.Entry> page = new ArrayList<>();
          records.forEach(place.from, end, name -> page.add(name) && page.size() < PAGE_TIMERS);
          return page;
        });
  }

  /** Returns where to go on, or null if the key is done. */
  private @Nullable Place delete(Place place, List<Storage.Entry> page) {
    byte[] names = TimerLayout.namesOf(place.key);
    for (Storage.Entry name : page) {
      // The name may have been given to a new timer since the page was read.
      if (erased.hides(place.key, storage.get(name.key()))) {
        remove.accept(place.key, TimerLayout.nameIn(name.key(), names));
      }
    }
    if (page.size() < PAGE_TIMERS) {
      erased.remove(place.key);
      return null;
    }
    return new Place(place.key, place.version, page.get(page.size() - 1).nextKey());
  }
}
