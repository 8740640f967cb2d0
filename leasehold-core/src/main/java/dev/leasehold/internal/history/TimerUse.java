package dev.leasehold.internal.history;

import dev.leasehold.History;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistoryRecord.Partner;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * That a write has sent commands from a key, or has set, cancelled or run a timer of it.
 *
 * <p>Its record names the first receivers after its partners, with the version 0, which no partner
 * has. Their tables get a prefix, since a store's index for erasure has one place for each
 * partner's key, and a receiver must not take it.
 */
public record TimerUse(List<Key> receivers) {
  private static final int MOST_NAMED = 16;
  private static final String SENT = "leasehold.sent/";

  /** Returns what a write has done at one of its keys, or null if it left timers alone there. */
  static @Nullable TimerUse of(boolean ranTimer, List<Intent> intents, int cell) {
    if (!ranTimer && intents.isEmpty()) {
      return null;
    }
    boolean used = ranTimer;
    List<Key> receivers = new ArrayList<>();
    for (Intent intent : intents) {
      if (intent.cell() == cell && !(intent instanceof Intent.Emit)) {
        used = true;
        if (intent instanceof Intent.SetTimer set
            && set.name().isEmpty()
            && receivers.size() < MOST_NAMED
            && !receivers.contains(set.key())) {
          receivers.add(set.key());
        }
      }
    }
    return used ? new TimerUse(receivers) : null;
  }

  /**
   * Returns what a record stores as its partners. A large transaction leaves no room for receivers.
   */
  List<Partner> after(List<Partner> partners) {
    List<Partner> all = new ArrayList<>(partners);
    for (Key key : receivers) {
      if (all.size() < MOST_NAMED) {
        all.add(new Partner(new Key(SENT + key.table(), key.name()), 0, Long.MAX_VALUE));
      }
    }
    return all;
  }

  /** Whether a record fails to rule it out, as those of a release before 0.10.0 all do. */
  static boolean isPossibleIn(HistoryRecord record) {
    return record.kind() == History.Kind.PROCEDURE && !Undo.leftTimersAlone(record.undo());
  }

  /** Returns a write whose record's partners are only those of its transaction. */
  public static KeyPast.Write withoutReceivers(KeyPast.Write write) {
    HistoryRecord stored = write.record();
    HistoryRecord shown =
        new HistoryRecord(
            stored.id(),
            stored.timeMillis(),
            stored.kind(),
            stored.request(),
            stored.procedure(),
            stored.procedureVersion(),
            stored.argumentStatus(),
            stored.argument(),
            partnersIn(stored),
            stored.undo());
    return new KeyPast.Write(shown, write.before(), write.after());
  }

  static List<Partner> partnersIn(HistoryRecord record) {
    return record.partners().stream().filter(other -> other.version() != 0).toList();
  }

  static List<Key> receiversIn(HistoryRecord record) {
    return record.partners().stream()
        .filter(other -> other.version() == 0)
        .map(other -> new Key(other.key().table().substring(SENT.length()), other.key().name()))
        .toList();
  }
}
