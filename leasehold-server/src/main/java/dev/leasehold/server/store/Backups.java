package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.disk.Folders;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Copies a whole store, as it was at one moment, to a {@link BackupFile}, and fills a new cluster's
 * store from one.
 */
public final class Backups {
  private final String clusterId;
  private final RangeMap listed;
  private final Shards shards;
  private final Clock clock;
  private final RandomGenerator random;

  /** Takes the cluster file's map. */
  public Backups(
      String clusterId, RangeMap listed, Shards shards, Clock clock, RandomGenerator random) {
    if (listed.groups().isEmpty()) {
      throw new IllegalArgumentException(
          "This cluster does not use the bundled store; use its database's own backups");
    }
    this.clusterId = clusterId;
    this.listed = listed;
    this.shards = shards;
    this.clock = clock;
    this.random = random;
  }

  /** Writes a new file, which appears only when it is whole, and returns how many rows it holds. */
  public long write(Path target) throws IOException {
    if (Files.exists(target)) {
      throw new FileAlreadyExistsException(target.toString());
    }
    Path folder = Objects.requireNonNull(target.toAbsolutePath().getParent());
    Path partial = Files.createTempFile(folder, target.getFileName() + ".", ".partial");
    partial.toFile().deleteOnExit();
    try {
      long rows = fill(partial);
      Files.move(partial, target);
      Folders.sync(folder);
      deleteLeftovers(folder, target);
      return rows;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** Those of killed runs. One that still runs would fail anyway, now that its target exists. */
  private static void deleteLeftovers(Path folder, Path target) {
    String pattern = Pattern.quote(target.getFileName() + ".") + "\\d{10,}\\.partial";
    File[] found = folder.toFile().listFiles((parent, name) -> name.matches(pattern));
    for (File leftover : found == null ? new File[0] : found) {
      if (!leftover.delete() && leftover.exists()) {
        LoggerFactory.getLogger(Backups.class)
            .warn("Cannot delete the unfinished backup {}", leftover);
      }
    }
  }

  /** As {@link #write}, into an empty file, which a failure leaves unfinished. */
  public long fill(Path empty) throws IOException {
    try (BackupFile file = new BackupFile(empty)) {
      file.begin(new BackupFile.Origin(newId(), clusterId, clock.wallMillis()));
      BackupCut cut = new BackupCut(listed, shards);
      cut.take(this::newId);
      Summary floors = new Summary();
      long rows = new BackupCopy(cut, shards, clock).to(file);
      for (int shard : cut.map().owners()) {
        floors.versionFloor = Math.max(floors.versionFloor, cut.summary(shard).versionFloor);
        floors.horizonMillis = Math.max(floors.horizonMillis, cut.summary(shard).horizonMillis);
        floors.purgedRequestMillis =
            Math.max(floors.purgedRequestMillis, cut.summary(shard).purgedRequestMillis);
        floors.history.merge(cut.summary(shard).history);
        floors.hasTimers |= cut.summary(shard).hasTimers;
      }
      cut.map().owners().forEach(shard -> cut.summary(shard).history.joining(floors.history));
      floors.history.setArrivals(
          Arrivals.beginnings(cut.map(), shard -> cut.summary(shard).history.arrivals()));
      file.end(floors);
      return rows;
    }
  }

  /**
   * Loads a file into a store that no member has used, and returns how many rows it held. It may be
   * run again after a failure.
   */
  public long restore(Path source) throws IOException {
    return new Restore(clusterId, listed, shards, clock).from(source);
  }

  private long newId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  /** A way to call the shards' leaders. */
  @FunctionalInterface
  public interface Shards {
    /** Sends each numbered shard its request, all at once, and waits for their answers. */
    Map<Integer, Message> call(Map<Integer, Message> requests) throws IOException;

    /** Returns the history in which a shard is led. Only {@code trust-disk} begins another. */
    default long historyOf(int shard) throws IOException {
      return 0;
    }

    /** Returns the coordinator's map of the shards, if it can be had. It may be out of date. */
    default Optional<RangeMap> knownMap() {
      return Optional.empty();
    }

    /** Waits until the calls that a hold has put off have been served. */
    default void letCatchUp() {}

    /** Calls each of these shards with the request that is made for it. */
    default Map<Integer, Message> callEach(Collection<Integer> which, IntFunction<Message> request)
        throws IOException {
      Map<Integer, Message> requests = new TreeMap<>();
      which.forEach(shard -> requests.put(shard, request.apply(shard)));
      return requests.isEmpty() ? Map.of() : call(requests);
    }

    /** Does the same, and returns the shards that do not accept. */
    default List<Integer> refusing(Collection<Integer> which, IntFunction<Message> request)
        throws IOException {
      Map<Integer, Message> answers = callEach(which, request);
      return which.stream().filter(shard -> !new Verdict(true).equals(answers.get(shard))).toList();
    }
  }
}
