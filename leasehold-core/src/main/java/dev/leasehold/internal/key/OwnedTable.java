package dev.leasehold.internal.key;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.index.OpenIndex;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.peer.Signature;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.schema.VersionEntries;
import dev.leasehold.internal.value.HeapGauge;
import dev.leasehold.internal.value.LikelySize;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.VersionUse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The keys that this member has of one table, and what it has learnt of that table. */
public final class OwnedTable {

  /** Bounds what a program that makes up procedures' names as it goes can leave behind. */
  private static final int MOST_PROCEDURES = 1024;

  private static final CompletableFuture<Optional<String>> ADMITTED =
      CompletableFuture.completedFuture(Optional.empty());

  public final String name;

  public final Entries entries;

  /** The copies that this member keeps of others' keys. Any thread may read it. */
  public final Map<String, Entry> copies = new ConcurrentHashMap<>();

  /** Whether keys that are read from the store tend to be used here again. */
  public final Tendency reused = new Tendency();

  /** Whether keys that this member asks for tend to be free. */
  public final Tendency vacant = new Tendency();

  /** Whether the rows that it reads tend to say who has the key. */
  public final Tendency named = Tendency.inDoubt();

  /** Whether this process has made a view that gives keys a time to live. Any thread may set it. */
  public volatile boolean expires;

  /** Null unless this process has opened the table with a JSON codec. */
  public volatile @Nullable TableSchema schema;

  /** Null unless this process has opened the table with a versioned codec. */
  public volatile @Nullable VersionUse versions;

  /** The indexes that this process has used, as it has named them. Any thread may add one. */
  public final Map<Definition, OpenIndex> indexes = new ConcurrentHashMap<>();

  /** Those of all the member's tables. */
  public final OpenSchemas schemas;

  private final List<TableSchema> opening = new CopyOnWriteArrayList<>();
  private final LikelySize size = new LikelySize();
  private final Map<String, LikelySize> resultSizes = new HashMap<>();
  private volatile @Nullable Codec<?> codec;

  /** What the entry says of a codec that is not JSON. Until it has, the table is used on trust. */
  private volatile CompletableFuture<Optional<String>> verdict = ADMITTED;

  private @Nullable HeapGauge gauge;
  private @Nullable Puts puts;

  OwnedTable(String name, Stower stower, OpenSchemas schemas) {
    this.schemas = schemas;
    this.name = name;
    entries = new Entries(stower, Cells.REGION_BYTES);
  }

  synchronized void open(Codec<?> opened) {
    Codec<?> earlier = codec;
    if (earlier == null) {
      puts = new Puts(opened);
      codec = opened;
    } else if (!earlier.equals(opened)) {
      throw new IllegalArgumentException("Table '" + name + "' is already open with another codec");
    }
  }

  /** Hears that a build is about to read the entry, from when on a census must count it. */
  public void begin(TableSchema opened) {
    opening.add(opened);
    var unused = opened.verdict.thenRun(() -> opening.removeIf(each -> each.refusal() != null));
  }

  /** Answers a census. */
  public boolean standsInTheWayOf(String asked) {
    TableSchema known = schema;
    return known != null
        ? known.standsInTheWayOf(asked)
        : opening.stream().anyMatch(each -> each.standsInTheWayOf(asked));
  }

  /** Opens a JSON table, whose entry may not have admitted this build yet. */
  public synchronized void open(TableSchema opened) {
    if (codec == null) {
      schema = opened;
      schemas.add(opened);
    }
    open(opened.codec);
  }

  /** Opens a table with declared versions, whose entry may not have admitted this build yet. */
  public synchronized void open(VersionUse opened) {
    if (codec == null) {
      versions = opened;
      verdict = opened.verdict;
    }
    open(opened.codec);
  }

  /** Takes the check of its codec's kind, which gives the reason for a refusal. */
  public void admitBy(CompletableFuture<Optional<String>> check) {
    verdict = check;
  }

  /** Throws {@link CodecException} if that check has refused the codec since the table opened. */
  public void requireAdmitted() {
    Optional<String> refusal = verdict.getNow(Optional.empty());
    if (refusal.isPresent()) {
      throw new CodecException(refusal.get(), null);
    }
  }

  /** Whether it is usable, and no check is left that could end that. */
  public boolean staysUsable() {
    return verdict.isDone() && isUsable();
  }

  /** Whether this process has opened the table, and may run code on its values. */
  public boolean isUsable() {
    if (codec == null || verdict.getNow(Optional.empty()).isPresent()) {
      return false;
    }
    TableSchema known = schema;
    VersionUse use = versions;
    return known != null ? known.isAdmitted() : use == null || use.verdict.isDone();
  }

  /** Whether a value can be shown although the entry may not have admitted this build yet. */
  public boolean mayShow(Value value) {
    byte[] bytes = isUsable() ? null : value.bare().bytes();
    TableSchema fields = schema;
    VersionUse use = versions;
    if (bytes != null && fields != null) {
      return fields.readsWithoutEntry(bytes);
    }
    return bytes == null || use == null || VersionEntries.readsWithoutEntry(use.codec, bytes);
  }

  /** Returns null if this process has not opened the table. */
  public @Nullable Codec<?> codec() {
    return codec;
  }

  /** The table must be open. */
  public Puts puts() {
    return Objects.requireNonNull(puts);
  }

  /** Returns the heap that a value takes, with its decoding if readers will share one. */
  public long heapBytes(Value value) {
    Codec<?> opened = codec;
    if (gauge == null && opened != null) {
      gauge = new HeapGauge(opened);
    }
    return gauge == null ? value.size() : gauge.bytes(value);
  }

  /** Returns the size to expect of a value that has yet to arrive. Any thread may ask. */
  public int likelyBytes() {
    return size.bytes();
  }

  /** Returns {@link #likelyBytes}, or 0 for a {@linkplain LikelySize#admitsProbe probe}. */
  public int likelyBytesUnlessProbe(long nowNanos) {
    return size.admitsProbe(nowNanos) ? 0 : size.bytes();
  }

  /** Returns the size to expect of a procedure's results on this table. */
  public LikelySize resultSize(Signature procedure) {
    if (resultSizes.size() > MOST_PROCEDURES) {
      resultSizes.clear();
    }
    return resultSizes.computeIfAbsent(procedure.name(), unused -> new LikelySize());
  }

  public boolean hasLargeValues() {
    return size.hasSeenValue() && Budgets.isLarge(size.bytes());
  }

  boolean hasSeenValue() {
    return size.hasSeenValue();
  }

  /** Learns from a value that has arrived, or that may have to be loaded again. */
  public void saw(Value value) {
    size.saw(value);
  }
}
