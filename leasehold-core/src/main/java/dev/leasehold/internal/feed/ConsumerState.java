package dev.leasehold.internal.feed;

import dev.leasehold.Limits;
import dev.leasehold.internal.value.TableNames;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Feeds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the cluster remembers of one consumer of one feed: who holds each part, and how far it has
 * come. A worker changes its own copy, and stores that by compare-and-set.
 */
public final class ConsumerState {
  /** The reserved table of all consumers. */
  public static final String TABLE = TableNames.CONSUMERS;

  private static final int FORMAT = 1;

  /**
   * Is flipped in a suspect part's stored term, which then seems later than the revision. Releases
   * before 0.11.0 only compare terms, and keep them as they are.
   */
  private static final long SUSPECT = Long.MIN_VALUE;

  /** Names a worker. Once its member's lease has ended, it is gone for good. */
  public record Holder(long member, long number) {
    public static final Holder NOBODY = new Holder(0, 0);
  }

  /** One of the feed's {@link Feeds#PARTS}. */
  static final class Part {
    Holder holder = Holder.NOBODY;

    /**
     * Who has asked for it. The holder hands it over once its handler has finished with it. A
     * holder that makes no progress names itself, which offers the part to any worker that would.
     */
    Holder heir = Holder.NOBODY;

    /** The revision at which it got its holder. What was read under another is void. */
    long term;

    /** Whether a handler has hung on items of it that have not been handled since. */
    boolean suspect;

    List<Cursor> cursors;

    private Part(List<Cursor> cursors) {
      this.cursors = cursors;
    }

    boolean isOffered() {
      return !heir.equals(Holder.NOBODY) && heir.equals(holder);
    }

    boolean isAskedFor() {
      return !heir.equals(Holder.NOBODY) && !heir.equals(holder);
    }

    private Holder nextHolder() {
      return heir.equals(Holder.NOBODY) ? holder : heir;
    }
  }

  final List<Part> parts = new ArrayList<>();

  private String clusterId;
  private long revision;

  private ConsumerState(String clusterId, long revision) {
    this.clusterId = clusterId;
    this.revision = revision;
  }

  /** Checks a consumer's name, and returns its key in {@link #TABLE}. */
  public static String keyOf(String consumer, String feed) {
    if (Text.check("A consumer's name", consumer, Limits.MAX_NAME_BYTES).contains("/")) {
      throw new IllegalArgumentException("A consumer's name must have no slash: " + consumer);
    }
    return consumer + "/" + feed;
  }

  /** The revision is random, so that no term of a consumer that was forgotten comes back. */
  static ConsumerState first(String clusterId, long revision, long nowMillis) {
    ConsumerState state = new ConsumerState(clusterId, revision);
    for (int part = 0; part < Feeds.PARTS; part++) {
      state.parts.add(new Part(List.of(Cursor.atStartOf(part, nowMillis))));
    }
    return state;
  }

  /** Returns the workers that hold a part or have asked for one. */
  public List<Holder> workers() {
    return parts.stream()
        .flatMap(part -> Stream.of(part.holder, part.heir))
        .filter(worker -> !worker.equals(Holder.NOBODY))
        .distinct()
        .toList();
  }

  /** Returns about up to when all of the feed had been handled when this was stored. */
  public long upToMillis() {
    return cursors().mapToLong(Cursor::upToMillis).min().orElseThrow();
  }

  private Stream<Cursor> cursors() {
    return parts.stream().flatMap(part -> part.cursors.stream());
  }

  /** Members' ids start again in a cluster that was restored from a backup. */
  void adoptInto(String cluster) {
    if (!clusterId.equals(cluster)) {
      clusterId = cluster;
      dismiss(worker -> true);
    }
  }

  /** Takes workers out. Their parts go to those who have asked for them, or become free. */
  void dismiss(Predicate<Holder> isGone) {
    for (Part part : parts) {
      if (isGone.test(part.heir)) {
        part.heir = Holder.NOBODY;
      }
      if (!part.holder.equals(Holder.NOBODY) && isGone.test(part.holder)) {
        handOver(part);
      }
    }
  }

  void handOver(Part part) {
    part.holder = part.heir;
    part.heir = Holder.NOBODY;
    part.term = revision + 1;
  }

  /** Returns the parts that a worker holds or has asked for, and those that it may now ask for. */
  Set<Integer> concerning(Holder worker) {
    long share = shareOf(worker);
    Set<Integer> found = new TreeSet<>();
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      if (part.holder.equals(worker)
          || part.heir.equals(worker)
          || part.isOffered()
          || shareOf(part.nextHolder()) > share + 1) {
        found.add(i);
      }
    }
    return found;
  }

  /**
   * Takes every free part. Of those that a worker can serve, it asks for all that are offered, and
   * for more until nobody would have two more than it.
   */
  void claimShare(Holder worker, IntPredicate canServe) {
    for (Part part : parts) {
      if (part.holder.equals(Holder.NOBODY)) {
        part.heir = worker;
        handOver(part);
      }
    }
    List<Part> servable =
        IntStream.range(0, parts.size()).filter(canServe).mapToObj(parts::get).toList();
    servable.stream().filter(Part::isOffered).forEach(part -> askFor(part, worker));
    while (true) {
      Part spare =
          servable.stream()
              .max(Comparator.comparingLong(part -> shareOf(part.nextHolder())))
              .orElse(null);
      if (spare == null || shareOf(spare.nextHolder()) <= shareOf(worker) + 1) {
        return;
      }
      askFor(spare, worker);
    }
  }

  private static void askFor(Part part, Holder worker) {
    part.heir = part.holder.equals(worker) ? Holder.NOBODY : worker;
  }

  long shareOf(Holder worker) {
    return parts.stream().filter(part -> part.nextHolder().equals(worker)).count();
  }

  /** Makes this differ from every earlier state, so that no late write replaces it. */
  ConsumerState revised() {
    revision++;
    return this;
  }

  byte[] toBytes() {
    Buffer out = new Buffer(1024).writeByte(FORMAT).writeLong(revision);
    Wire.putString(out, clusterId);
    for (Part part : parts) {
      Wire.putList(out, part.cursors, Cursor::put);
      for (Holder worker : List.of(part.holder, part.heir)) {
        Wire.putNumber(out, worker.member);
        Wire.putNumber(out, worker.number);
      }
      out.writeLong(part.suspect ? part.term ^ SUSPECT : part.term);
    }
    // Releases before 0.11.0 read no further, and so only repeat these items.
    if (cursors().anyMatch(cursor -> !cursor.finished().isEmpty())) {
      cursors().forEach(cursor -> cursor.finished().put(out));
    }
    return out.toArray();
  }

  public static ConsumerState of(byte[] bytes) {
    Buffer in = new Buffer(bytes);
    int format = in.readUnsignedByte();
    if (format != FORMAT) {
      throw new MalformedException("a consumer's state of format " + format);
    }
    long revision = in.readLong();
    ConsumerState state = new ConsumerState(Wire.getString(in), revision);
    while (state.parts.size() < Feeds.PARTS) {
      Part part = new Part(Wire.getList(in, Cursor::get));
      part.holder = new Holder(Wire.getNumber(in), Wire.getNumber(in));
      part.heir = new Holder(Wire.getNumber(in), Wire.getNumber(in));
      long term = in.readLong();
      part.suspect = !part.holder.equals(Holder.NOBODY) && revision + 1 - term < 0;
      part.term = part.suspect ? term ^ SUSPECT : term;
      state.parts.add(part);
    }
    if (in.isReadable()) {
      for (Part part : state.parts) {
        part.cursors = part.cursors.stream().map(cursor -> cursor.with(Finished.get(in))).toList();
      }
    }
    return state;
  }
}
