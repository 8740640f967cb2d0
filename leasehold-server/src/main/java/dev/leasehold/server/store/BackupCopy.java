package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.BackupMessages.Copied;
import dev.leasehold.server.store.BackupMessages.Copy;
import dev.leasehold.server.store.BackupMessages.Keep;
import dev.leasehold.server.store.BackupMessages.Part;
import dev.leasehold.server.store.BackupMessages.Stretch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The command's copy of a cut: of all shards at once, and of several stretches of each. The shards
 * pack the pages, and hold nothing for the command but their views. So any replica can answer.
 */
final class BackupCopy {
  private static final long KEEP_NANOS = BackupView.IDLE_NANOS / 12;

  /** The most parts that are asked for at once, of all shards, unless each is asked for one. */
  private static final int MOST_PARTS = 64;

  private final BackupCut cut;
  private final Backups.Shards shards;
  private final Clock clock;
  private final Map<Integer, Deque<Stretch>> left = new TreeMap<>();

  BackupCopy(BackupCut cut, Backups.Shards shards, Clock clock) {
    this.cut = cut;
    this.shards = shards;
    this.clock = clock;
    cut.map().owners().forEach(shard -> left.put(shard, new ArrayDeque<>(cut.stretches(shard))));
  }

  /** Returns how many rows it added. */
  long to(BackupFile file) throws IOException {
    long rows = 0;
    for (long keepNanos = clock.nanos(); !left.isEmpty(); ) {
      if (clock.nanos() >= keepNanos) {
        keepNanos = clock.nanos() + KEEP_NANOS;
        shards.callEach(left.keySet(), shard -> new Keep(cut.ticket(shard)));
      }
      for (var answer : shards.callEach(left.keySet(), this::nextRequest).entrySet()) {
        int shard = answer.getKey();
        List<Part> parts = BackupCut.require(shard, answer.getValue(), Copied.class).parts();
        for (Part part : parts) {
          rows += part.rows();
          if (part.page().length > 0) {
            file.add(part.page());
          }
        }
        advance(stretchesOf(shard), parts);
      }
      left.values().removeIf(Deque::isEmpty);
    }
    return rows;
  }

  private Message nextRequest(int shard) {
    int most = Math.max(1, Math.min(Storage.View.READERS, MOST_PARTS / left.size()));
    return new Copy(cut.ticket(shard), stretchesOf(shard).stream().limit(most).toList());
  }

  private Deque<Stretch> stretchesOf(int shard) {
    return Objects.requireNonNull(left.get(shard));
  }

  /** The stretches that have been begun stay in front, so that the disk reads each in sequence. */
  private static void advance(Deque<Stretch> stretches, List<Part> parts) {
    List<Stretch> rests =
        parts.stream().map(part -> new Stretch(part.next(), stretches.remove().to())).toList();
    rests.stream()
        .filter(rest -> KeyGaps.isBelow(rest.from(), rest.to()))
        .forEach(stretches::addFirst);
  }
}
