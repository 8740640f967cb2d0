package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.server.store.BackupMessages.Cut;
import dev.leasehold.server.store.BackupMessages.Held;
import dev.leasehold.server.store.BackupMessages.Hold;
import dev.leasehold.server.store.BackupMessages.Load;
import dev.leasehold.server.store.BackupMessages.Page;
import dev.leasehold.server.store.BackupMessages.Release;
import dev.leasehold.server.store.BackupMessages.Scan;
import dev.leasehold.server.store.Records.ClaimRecord;
import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Copies a whole store, as it was at one moment, to a file, and fills a new cluster's store from
 * one. The file is a head, pages of records, an empty page and the floors.
 */
public final class Backups {
  private static final String FORMAT = "Leasehold store backup";
  private static final int TRIES = 5;

  /** No key takes this many commits in a millisecond, since each waits for the one before. */
  private static final long VERSIONS_PER_MILLISECOND = 1000;

  /** Added to a backup's age, in case the clocks of the two commands differ. */
  private static final long CLOCK_MARGIN_MILLIS = Duration.ofDays(1).toMillis();

  private final String clusterId;
  private final RangeMap listed;
  private final int shardCount;
  private final Shards shards;
  private final Clock clock;
  private final RandomGenerator random;

  /** Takes the cluster file's map. */
  public Backups(
      String clusterId, RangeMap listed, Shards shards, Clock clock, RandomGenerator random) {
    this.random = random;
    this.listed = listed;
    this.shardCount = listed.groups().size();
    if (shardCount == 0) {
      throw new IllegalArgumentException(
          "This cluster does not use the bundled store; use its database's own backups");
    }
    this.clusterId = clusterId;

    this.shards = shards;
    this.clock = clock;
  }

  /** Writes a new file, which appears only when it is whole, and returns how many rows it holds. */
  public long write(Path target) throws IOException {
    if (Files.exists(target)) {
      throw new FileAlreadyExistsException(target.toString());
    }
    Path folder = Objects.requireNonNull(target.toAbsolutePath().getParent());
    Path partial = Files.createTempFile(folder, target.getFileName() + ".", ".partial");
    try {
      long rows = fill(partial);
      Files.move(partial, target);
      Folders.sync(folder);
      return rows;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** As {@link #write}, into an empty file, which a failure leaves unfinished. */
  public long fill(Path empty) throws IOException {
    try (Blocks file = Blocks.append(empty, FORMAT)) {
      long rows = copy(file);
      file.sync();
      return rows;
    }
  }

  private long copy(Blocks file) throws IOException {
    put(file, new Origin(newId(), clusterId, clock.wallMillis())::write);
    Map<Integer, Long> tickets = cut();
    RangeMap map = mapOf(tickets);
    Summary floors = new Summary();
    long rows = 0;
    for (int shard : map.owners()) {
      List<Entry> page = scan(shard, ticket(tickets, shard), Records.SUMMARY);
      Summary summary = Summary.of(page.get(0).value());
      floors.versionFloor = Math.max(floors.versionFloor, summary.versionFloor);
      floors.horizonMillis = Math.max(floors.horizonMillis, summary.horizonMillis);
      page = scan(shard, ticket(tickets, shard), Records.KEYS);
      WholeRows wholeRows = new WholeRows();
      while (!page.isEmpty()) {
        List<Entry> own = own(map, shard, page);
        putPage(file, wholeRows.of(own));
        rows += rowsIn(own);
        page = scan(shard, ticket(tickets, shard), page.get(page.size() - 1).nextKey());
      }
      putPage(file, wholeRows.of(page));
    }
    put(file, new Page(List.of())::write);
    put(file, out -> out.writeBytes(floors.toBytes()));
    return rows;
  }

  /** Returns the map that all of the shards had at the cut. */
  private RangeMap mapOf(Map<Integer, Long> tickets) throws IOException {
    RangeMap common = null;
    for (int shard : tickets.keySet()) {
      Summary summary =
          Summary.of(scan(shard, ticket(tickets, shard), Records.SUMMARY).get(0).value());
      Holdings holdings = new Holdings(shard, listed).restored(summary.holdings);
      common = common == null ? holdings.map() : common;
      if (!common.ranges().equals(holdings.map().ranges())) {
        throw new IOException(
            "Keys were passing between shards at that moment, or the cluster file lists a shard that was never added. No file was written; try again");
      }
    }
    if (!tickets.keySet().containsAll(Objects.requireNonNull(common).owners())) {
      throw new IOException(
          "The cluster has the shards "
              + common.owners()
              + ", and this cluster file lacks some. Use a current one");
    }
    return common;
  }

  /** Leaves out the records that a move has brought early or left behind. */
  private static List<Entry> own(RangeMap map, int shard, List<Entry> page) throws IOException {
    List<Entry> own =
        page.stream().filter(entry -> map.groupOf(Records.keyOf(entry.key())) == shard).toList();
    if (map.version() == 0 && own.size() < page.size()) {
      throw new IOException(
          "The servers that the cluster file lists as shard.%d hold another shard. Use the servers' own file"
              .formatted(shard));
    }
    return own;
  }

  /** Has every shard keep a view of the same moment, and returns their tickets. */
  private Map<Integer, Long> cut() throws IOException {
    for (int tries = 0; tries < TRIES; tries++) {
      // Finds every leader first, so that no shard is held while another is being looked for.
      callAll(shard -> new Release(0));
      Hold hold = new Hold(newId());
      Map<Integer, Long> tickets = new TreeMap<>();
      callAll(shard -> hold)
          .forEach(
              (shard, answer) ->
                  tickets.put(shard, answer instanceof Held held ? held.ticket() : 0L));
      boolean cut = allAccept(shard -> new Cut(ticket(tickets, shard)));
      boolean unbroken = allAccept(shard -> new Release(ticket(tickets, shard)));
      if (cut && unbroken) {
        return tickets;
      }
    }
    throw new IOException(
        "The shards could not all be paused at one moment. Try again when none is changing leader"
            + " or overloaded, and no other backup is starting");
  }

  private List<Entry> scan(int shard, long ticket, byte[] from) throws IOException {
    if (shards.call(Map.of(shard, new Scan(ticket, from))).get(shard) instanceof Page page) {
      return page.entries();
    }
    throw new IOException(
        "Shard "
            + shard
            + " changed leader or began another backup. No file was written; try again");
  }

  /**
   * Loads a file into a store that no member has used, and returns how many rows it held. It may be
   * run again after a failure.
   */
  public long restore(Path source) throws IOException {
    if (listed.isAmended()) {
      throw new IllegalArgumentException(
          "Shards have been added to this cluster or removed. Make a new cluster with init, and restore into that");
    }
    // The whole file is checked before any shard is touched.
    Origin origin = read(source, page -> {}).origin;
    if (origin.clusterId.equals(clusterId)) {
      throw new IllegalArgumentException(
          "The backup was taken from this cluster, whose members may hold newer values. Make a"
              + " new cluster with init, and restore into that");
    }
    long ageMillis = Math.max(0, clock.wallMillis() - origin.takenMillis) + CLOCK_MARGIN_MILLIS;
    long jump = ageMillis * VERSIONS_PER_MILLISECOND;
    load(shard -> new Load(origin.id, List.of(), Load.Stage.CHECK, 0, clock.wallMillis()));
    load(shard -> new Load(origin.id, List.of(), Load.Stage.ADD, 0, 0));
    // A backup that 0.3.0 wrote holds patches.
    WholeRows wholeRows = new WholeRows();
    Contents contents =
        read(
            source,
            page -> {
              Map<Integer, List<Entry>> parts = new HashMap<>();
              List<Entry> whole = wholeRows.of(page);
              if (whole.stream().anyMatch(Backups::expires)) {
                shards.allowExpiry();
              }
              for (Entry entry : whole) {
                int shard = Records.keyOf(entry.key()).slot(shardCount);
                parts.computeIfAbsent(shard, unused -> new ArrayList<>()).add(renew(entry, jump));
              }
              load(
                  s -> new Load(origin.id, parts.getOrDefault(s, List.of()), Load.Stage.ADD, 0, 0));
            });
    Summary floors = contents.floors;
    long versionFloor = floors.versionFloor + jump;
    load(
        shard ->
            new Load(origin.id, List.of(), Load.Stage.LAST, versionFloor, floors.horizonMillis));
    return contents.rows;
  }

  private static boolean expires(Entry entry) {
    return Records.isRow(entry.key())
        && ExpiryHeader.millis(RowRecord.of(entry.value()).row().value()) != ExpiryHeader.NEVER;
  }

  /**
   * Epochs and member ids start again in the new cluster. Versions jump past any that the old one
   * can have given out since the backup, so that a caller who kept one never sees it again.
   */
  private static Entry renew(Entry entry, long jump) {
    if (Records.isClaim(entry.key())) {
      ClaimRecord old = ClaimRecord.of(entry.value());
      return new Entry(
          entry.key(), new ClaimRecord(0, old.version() + jump, old.claimedMillis()).toBytes());
    }
    if (Records.isRow(entry.key())) {
      Row old = RowRecord.of(entry.value()).row();
      Row row = new Row(old.version() + jump, old.newestRequestMillis(), old.ledger(), old.value());
      return new Entry(entry.key(), new RowRecord(0, 0, 0, row, Margins.NONE).toBytes());
    }
    return entry;
  }

  private static Contents read(Path source, Pages pages) throws IOException {
    try (Blocks file = Blocks.read(source, FORMAT)) {
      Origin origin = Origin.read(file.require());
      long rows = 0;
      List<Entry> page;
      do {
        page = Wire.getList(file.require(), Entry::get);
        pages.accept(page);
        rows += rowsIn(page);
      } while (!page.isEmpty());
      return new Contents(origin, rows, Summary.of(file.require().toArray()));
    }
  }

  private void load(IntFunction<Message> request) throws IOException {
    if (!allAccept(request)) {
      throw new IOException(
          "The store has been used, or holds another backup, or its clock is far ahead of this one,"
              + " or this cluster file orders the shards otherwise than the servers' own. Make a new cluster with init, and restore into it before any member starts");
    }
  }

  private boolean allAccept(IntFunction<Message> request) throws IOException {
    return callAll(request).values().stream().allMatch(new Verdict(true)::equals);
  }

  private Map<Integer, Message> callAll(IntFunction<Message> request) throws IOException {
    Map<Integer, Message> requests = new HashMap<>();
    IntStream.range(0, shardCount)
        .filter(shard -> !listed.replicas(shard).isEmpty())
        .forEach(shard -> requests.put(shard, request.apply(shard)));
    return shards.call(requests);
  }

  private static long rowsIn(List<Entry> page) {
    return page.stream().filter(entry -> Records.isRow(entry.key())).count();
  }

  /** An empty page would end the file. */
  private static void putPage(Blocks file, List<Entry> page) throws IOException {
    if (!page.isEmpty()) {
      put(file, new Page(page)::write);
    }
  }

  private static void put(Blocks file, Consumer<Buffer> block) throws IOException {
    file.write(new Buffer(Wire.toBytes(block)));
  }

  private long newId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  /** A way to call the shards' leaders. */
  @FunctionalInterface
  public interface Shards {
    /** Sends each numbered shard its request, all at once, and waits for their answers. */
    Map<Integer, Message> call(Map<Integer, Message> requests) throws IOException;

    /**
     * Has their coordinator, if they have one, turn away every member that would take an expiry
     * time for part of a value.
     */
    default void allowExpiry() throws IOException {}
  }

  private interface Pages {
    void accept(List<Entry> page) throws IOException;
  }

  private record Contents(Origin origin, long rows, Summary floors) {}

  private record Origin(long id, String clusterId, long takenMillis) {
    void write(Buffer out) {
      Wire.putString(out.writeLong(id), clusterId);
      out.writeLong(takenMillis);
    }

    static Origin read(Buffer in) {
      return new Origin(in.readLong(), Wire.getString(in), in.readLong());
    }
  }

  private static long ticket(Map<Integer, Long> tickets, int shard) {
    return Objects.requireNonNull(tickets.get(shard));
  }
}
