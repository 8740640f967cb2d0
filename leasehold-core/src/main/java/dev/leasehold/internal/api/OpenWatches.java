package dev.leasehold.internal.api;

import dev.leasehold.Limits;
import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.watch.Watcher;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** A member's watches. They outlive an engine that fails, and end with the member. */
public final class OpenWatches {
  /** The library's own, one for each JSON table and each use of declared versions. */
  final List<EntryWatch> entries = new CopyOnWriteArrayList<>();

  private final Set<KeyWatch<?>> open = new LinkedHashSet<>();
  private final Set<WatchListener> listeners = ConcurrentHashMap.newKeySet();
  private boolean closed;

  synchronized void add(KeyWatch<?> watch) {
    if (closed) {
      throw new NotAppliedException("This member is closed");
    } else if (open.size() >= Limits.MAX_WATCHES) {
      throw new NotAppliedException("A member holds at most " + Limits.MAX_WATCHES + " watches");
    }
    open.add(watch);
  }

  synchronized void remove(KeyWatch<?> watch) {
    open.remove(watch);
  }

  void follow(WatchListener listener) {
    listeners.add(listener);
    var unused = listener.ended.whenComplete((none, thrown) -> listeners.remove(listener));
  }

  /** Has a spare thread repeat the steps that listeners seem to have lost. */
  public void mendListeners(Executor spareThread) {
    List<WatchListener> stuck = listeners.stream().filter(WatchListener::needsMending).toList();
    if (!stuck.isEmpty()) {
      spareThread.execute(() -> stuck.forEach(WatchListener::mend));
    }
  }

  public synchronized List<Watcher> all() {
    return Stream.<Watcher>concat(entries.stream(), open.stream()).toList();
  }

  public void close() {
    List<KeyWatch<?>> ending;
    synchronized (this) {
      closed = true;
      ending = List.copyOf(open);
    }
    ending.forEach(KeyWatch::close);
  }
}
