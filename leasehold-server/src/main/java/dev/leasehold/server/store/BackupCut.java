package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.server.store.BackupMessages.Cut;
import dev.leasehold.server.store.BackupMessages.Held;
import dev.leasehold.server.store.BackupMessages.Hold;
import dev.leasehold.server.store.BackupMessages.Keep;
import dev.leasehold.server.store.BackupMessages.Outline;
import dev.leasehold.server.store.BackupMessages.Outlined;
import dev.leasehold.server.store.BackupMessages.ReadSummary;
import dev.leasehold.server.store.BackupMessages.Release;
import dev.leasehold.server.store.BackupMessages.Stretch;
import dev.leasehold.server.store.BackupMessages.SummaryPiece;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** The command's hold on a view of each of the live shards, all of the same moment. */
final class BackupCut {
  private static final int TRIES = 5;

  private final Backups.Shards shards;
  private final SortedMap<Integer, Long> tickets = new TreeMap<>();
  private final Map<Integer, Summary> summaries = new HashMap<>();
  private final Map<Integer, List<Stretch>> stretches = new HashMap<>();
  private final RangeMap listed;
  private RangeMap map;

  /** Takes the cluster file's map. */
  BackupCut(RangeMap listed, Backups.Shards shards) {
    this.listed = listed;
    this.shards = shards;
    this.map = listed;
  }

  /**
   * Has the shards keep their views. Which shards there are is first a guess, and then what those
   * that were held say themselves.
   */
  void take(LongSupplier ids) throws IOException {
    List<Integer> held = firstGuess();
    String problem = "";
    for (int tries = 0; tries < TRIES; tries++) {
      if (tries > 0) {
        shards.letCatchUp();
      }
      if (!hold(held, new Hold(ids.getAsLong()))) {
        problem =
            "The shards could not all be paused at one moment. Try again when none is changing leader or overloaded, and no other backup is starting";
        continue;
      }
      readSummaries();
      List<Integer> live = shardsOf(map).stream().filter(this::isNeeded).toList();
      if (live.stream().anyMatch(shard -> listed.replicas(shard).isEmpty())) {
        throw new IOException(
            "The cluster has the shards %s, and this cluster file lacks some. Use a current one"
                .formatted(live));
      }
      if (held.containsAll(live)
          && live.stream().allMatch(shard -> holdings(shard).map().ranges().equals(map.ranges()))) {
        return;
      }
      problem = "Keys were passing between shards at that moment. No file was written; try again";
      held = live;
    }
    throw new IOException(problem);
  }

  /**
   * The shards hear of a removal's end after its operator does. So the file may have dropped a
   * shard that their map still names, if it has no keys and no sealed range can have passed to it.
   */
  private boolean isNeeded(int shard) {
    return shard >= listed.groups().size()
        || !listed.replicas(shard).isEmpty()
        || map.owners().contains(shard)
        || tickets.keySet().stream().anyMatch(held -> holdings(held).isSealed());
  }

  private List<Integer> firstGuess() {
    List<Integer> inFile =
        IntStream.range(0, listed.groups().size())
            .filter(shard -> !listed.replicas(shard).isEmpty())
            .boxed()
            .toList();
    List<Integer> known =
        shardsOf(shards.knownMap().orElse(listed)).stream().filter(inFile::contains).toList();
    return known.isEmpty() ? inFile : known;
  }

  /** Returns the shards that have keys, or can be given some under this version of the map. */
  private static List<Integer> shardsOf(RangeMap map) {
    // A map of version 0 is a cluster file's, which may list shards that were never added.
    return map.version() == 0
        ? map.owners()
        : IntStream.range(0, map.groups().size())
            .filter(shard -> !map.removed(shard))
            .boxed()
            .toList();
  }

  private boolean hold(List<Integer> held, Hold hold) throws IOException {
    // Finds every leader first, so that no shard is held while another is being looked for.
    shards.callEach(held, shard -> new Release(0));
    tickets.clear();
    shards
        .callEach(held, shard -> hold)
        .forEach(
            (shard, answer) ->
                tickets.put(shard, answer instanceof Held granted ? granted.ticket() : 0L));
    boolean cut = shards.refusing(held, shard -> new Cut(ticket(shard))).isEmpty();
    boolean unbroken = shards.refusing(held, shard -> new Release(ticket(shard))).isEmpty();
    return cut && unbroken;
  }

  private void readSummaries() throws IOException {
    summaries.clear();
    for (var answer : shards.callEach(tickets.keySet(), s -> new Outline(ticket(s))).entrySet()) {
      int shard = answer.getKey();
      Outlined outline = require(shard, answer.getValue(), Outlined.class);
      if (outline.shard() != shard) {
        throw new IOException(
            "The servers that the cluster file lists as shard.%d hold another shard. Use the servers' own file"
                .formatted(shard));
      }
      summaries.put(
          shard,
          Summary.of(outline.summary().length > 0 ? outline.summary() : readInPieces(shard)));
      stretches.put(shard, outline.stretches());
    }
    map =
        tickets.keySet().stream()
            .map(shard -> holdings(shard).map())
            .max(Comparator.comparingLong(RangeMap::version))
            .orElseThrow();
  }

  private byte[] readInPieces(int shard) throws IOException {
    ByteArrayOutputStream summary = new ByteArrayOutputStream();
    for (long checksum = 0; ; ) {
      shards.callEach(tickets.keySet(), each -> new Keep(ticket(each)));
      Message answer =
          shards.call(Map.of(shard, new ReadSummary(ticket(shard), summary.size()))).get(shard);
      SummaryPiece next = require(shard, Objects.requireNonNull(answer), SummaryPiece.class);
      if (summary.size() == 0 || next.checksum() == checksum) {
        checksum = next.checksum();
        summary.writeBytes(next.piece());
      } else {
        // Another replica has answered.
        summary.reset();
      }
      if (summary.size() >= next.wholeBytes()) {
        return summary.toByteArray();
      }
    }
  }

  /** Returns the map that the shards had at the cut. */
  RangeMap map() {
    return map;
  }

  Summary summary(int shard) {
    return Objects.requireNonNull(summaries.get(shard));
  }

  private Holdings holdings(int shard) {
    return new Holdings(shard, listed).restored(summary(shard).holdings);
  }

  List<Stretch> stretches(int shard) {
    return Objects.requireNonNull(stretches.get(shard));
  }

  /** Returns a shard's answer about its view, unless it no longer has that. */
  static <T> T require(int shard, Message answer, Class<T> type) throws IOException {
    if (!type.isInstance(answer)) {
      throw new IOException(
          "Shard %d restarted, began another backup, or heard nothing from this command for a minute. No file was written; try again"
              .formatted(shard));
    }
    return type.cast(answer);
  }

  long ticket(int shard) {
    return Objects.requireNonNull(tickets.get(shard));
  }
}
