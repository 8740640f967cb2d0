package dev.leasehold.internal.key;

import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds a transaction's <i>partners</i>: its keys besides the lead that this member owns, or is
 * about to. It writes those as it does its lead, with no loan.
 *
 * <p>A transaction does not hold its partners. It runs at a moment when all are free, and otherwise
 * waits in the queue of one that is not. If it keeps finding another one busy, it borrows them from
 * this member after all, in their order.
 */
public final class Partners {
  private static final int MOST_TURNS = 12;

  private final OwnedKeys keys;
  private final Agenda agenda;

  Partners(OwnedKeys keys, Agenda agenda) {
    this.keys = keys;
    this.agenda = agenda;
  }

  /** Brings a transaction's partners up to date. They do not rest until it lets go of them. */
  public void find(Job job) {
    Gathering gathering = job.gathering();
    if (job.isAnswered()
        || gathering.oversize
        || gathering.turns() > MOST_TURNS
        || job.soleLead() != null) {
      letGo(job);
      return;
    }
    for (int i = gathering.partners.size() - 1; i >= 0; i--) {
      if (!isOwned(gathering.partners.get(i))) {
        letGo(gathering.partners.remove(i));
      }
    }
    List<Key> needed = gathering.neededKeys();
    for (int i = 0; i < needed.size() && gathering.partners.size() < needed.size() - 1; i++) {
      Key key = needed.get(i);
      if (!key.equals(job.key()) && gathering.partner(key) == null && gathering.loan(key) == null) {
        add(job, key);
      }
    }
  }

  private void add(Job job, Key key) {
    OwnedTable table = key.table().equals(job.table.name) ? job.table : keys.table(key.table());
    Entry entry = table.entries.get(key.name());
    if (entry == null || (entry.state != null && !isOwned(entry.state))) {
      return;
    }
    KeyState state = entry.state != null ? entry.state : agenda.open(key, table, entry);
    state.queue.outside++;
    Gathering gathering = job.gathering();
    gathering.partners = gathering.partners.isEmpty() ? new ArrayList<>(1) : gathering.partners;
    gathering.partners.add(state);
  }

  private static boolean isOwned(KeyState state) {
    return state.isCurrent() && !state.entry.standsIn() && !state.isOnlyWritten();
  }

  void letGo(Job job) {
    Gathering gathering = job.gathering();
    for (int i = 0; i < gathering.partners.size(); i++) {
      letGo(gathering.partners.get(i));
    }
    gathering.partners = List.of();
  }

  private void letGo(KeyState state) {
    state.queue.outside--;
    agenda.wakeIfUnused(state);
  }
}
