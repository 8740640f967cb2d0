package dev.leasehold.internal.owner;

import dev.leasehold.internal.member.Roster;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The entries that have work, and which of them need a look before this turn ends. */
final class Agenda {
  private final Roster<Work> active = new Roster<>();
  private final Queue<Work> due = new ArrayDeque<>();

  /** Returns the entry's work, which will get a look in this turn. */
  Work open(Key key, Entry entry) {
    Work work = entry.work;
    if (work == null) {
      work = new Work(key, entry);
      entry.work = work;
      active.add(work);
    }
    wake(work);
    return work;
  }

  void wake(Work work) {
    if (!work.scheduled) {
      work.scheduled = true;
      due.add(work);
    }
  }

  /** Returns the next work that is due, if there is any. */
  @Nullable Work next() {
    for (Work work = due.poll(); work != null; work = due.poll()) {
      work.scheduled = false;
      if (!work.dropped && work.entry.work == work) {
        return work;
      }
    }
    return null;
  }

  void remove(Work work) {
    active.remove(work);
  }

  void forEach(Consumer<Work> visitor) {
    active.forEach(visitor);
  }

  int size() {
    return active.size();
  }
}
