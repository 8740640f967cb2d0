package dev.leasehold.internal.schema;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.UntraceableTypes;
import dev.leasehold.internal.codec.json.Guest;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one member knows of a JSON table's entry. Only its engine changes it. */
public final class TableSchema {
  private static final int MOST_READS_KEPT = 256;

  /** Where the entry is stored. */
  public final Key key;

  /** The table's codec, which handles the guests that have been learnt so far. */
  public final JsonCodec<?> codec;

  /** Completes once the entry has this build's fields, or with the reason why it cannot. */
  public final CompletableFuture<Optional<String>> verdict = new CompletableFuture<>();

  private final BuildFields build;
  private final Map<String, Long> readNanos = new HashMap<>();
  private @Nullable Integer retirements;
  private int entriesLearnt;
  private volatile IdentityHashMap<Outline, Map<String, Guest>> guests = new IdentityHashMap<>();

  /** It may run the constructors of the codec's classes. */
  public TableSchema(String table, JsonCodec<?> plain) {
    key = new Key(SchemaEntry.TABLE, table);
    build = new BuildFields(plain);
    codec = plain.withGuests(outline -> guests.getOrDefault(outline, Map.of()));
  }

  public boolean isAdmitted() {
    return verdict.isDone() && refusal() == null;
  }

  /** Returns why this build must not use the table, or null if nothing says so yet. */
  public @Nullable String refusal() {
    return verdict.getNow(Optional.empty()).orElse(null);
  }

  /**
   * Returns the entry with this build's fields. That is an equal one if it had them all.
   *
   * @throws CodecException if this build does not fit it
   */
  public SchemaEntry addedTo(SchemaEntry entry) {
    return EntryMerge.of(entry, build);
  }

  /** Takes in other builds' fields. */
  public void learn(SchemaEntry entry) {
    entriesLearnt++;
    guests = Guests.of(entry, build);
    UntraceableTypes.reconsider();
    if (retirements != null && retirements < entry.rollout().retired().size()) {
      UntraceableTypes.retiredIn(key.name());
    }
    retirements = entry.rollout().retired().size();
  }

  public int entriesLearnt() {
    return entriesLearnt;
  }

  /** Takes in an entry that was read because a value had those unknown fields. */
  public void readFor(String fields, byte @Nullable [] entry, long nowNanos) {
    if (readNanos.size() > MOST_READS_KEPT) {
      readNanos.clear();
    }
    if (readNanos.putIfAbsent(fields, nowNanos) != null) {
      return;
    }
    try {
      learn(SchemaEntry.of(entry));
    } catch (CodecException unreadable) {
      // The entry's watch logs this, and the fields stay unknown.
    }
  }

  /** Whether that had happened by some time, so that another read would show nothing more. */
  public boolean wasReadFor(String fields, long byNanos) {
    return readNanos.getOrDefault(fields, Long.MAX_VALUE) < byNanos;
  }

  /** Returns the guests of a class, for a procedure's result that holds it too. */
  public Map<String, Guest> guestsOf(@Nullable Class<?> type) {
    return guests.entrySet().stream()
        .filter(each -> each.getKey().type() == type)
        .map(Map.Entry::getValue)
        .findAny()
        .orElse(Map.of());
  }
}
