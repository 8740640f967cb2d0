package dev.leasehold.internal.shard;

import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Timer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How a commit takes the timers that it sends to other keys' shards. It ends with a <i>delivery</i>
 * for each of those keys: a write with no epoch and no version, which only brings timers. So shards
 * split and route such a commit as they do any other.
 */
public final class Deliveries {
  private static final Row NO_ROW = new Row(0, 0, new byte[0], null);

  private Deliveries() {}

  public static boolean isDelivery(Commit.Write write) {
    return write.epoch() == 0 && write.row().version() == 0 && write.timers() != null;
  }

  /** Whether a write puts a timer of another key. A shard takes no such write. */
  public static boolean sends(Commit.Write write) {
    Attachment.Timers timers = write.timers();
    return timers != null
        && timers.put().stream().anyMatch(timer -> !timer.key().equals(write.key()));
  }

  /** Returns the commit in which each timer that this one sends is in a delivery. */
  static Commit addTo(Commit commit) {
    for (int i = 0; i < commit.writes().size(); i++) {
      if (sends(commit.writes().get(i))) {
        return split(commit);
      }
    }
    return commit;
  }

  private static Commit split(Commit commit) {
    List<Commit.Write> writes = new ArrayList<>();
    Map<Key, List<Timer>> sent = new LinkedHashMap<>();
    for (Commit.Write write : commit.writes()) {
      List<Attachment> kept = new ArrayList<>();
      for (Attachment attachment : write.attachments()) {
        kept.add(
            attachment instanceof Attachment.Timers timers
                ? takeSent(write.key(), timers, sent)
                : attachment);
      }
      writes.add(write.withOnly(kept));
    }
    sent.forEach(
        (key, timers) ->
            writes.add(
                new Commit.Write(key, 0, NO_ROW, List.of())
                    .with(new Attachment.Timers(List.of(), List.of(), timers))));
    return commit.withOnly(writes);
  }

  private static Attachment takeSent(
      Key own, Attachment.Timers timers, Map<Key, List<Timer>> sent) {
    List<Timer> kept = new ArrayList<>();
    for (Timer timer : timers.put()) {
      if (timer.key().equals(own)) {
        kept.add(timer);
      } else {
        sent.computeIfAbsent(timer.key(), key -> new ArrayList<>(1)).add(timer);
      }
    }
    return new Attachment.Timers(timers.required(), timers.removed(), kept);
  }

  /** Returns a commit's writes of rows, of which it may have none. */
  public static Commit removeFrom(Commit commit) {
    List<Commit.Write> writes = commit.writes();
    int rows = writes.size();
    while (rows > 0 && isDelivery(writes.get(rows - 1))) {
      rows--;
    }
    return rows == writes.size() ? commit : commit.withOnly(writes.subList(0, rows));
  }
}
