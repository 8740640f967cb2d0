package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.LeaseholdException;
import dev.leasehold.Limits;
import dev.leasehold.Table;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.schema.CodecKinds;
import dev.leasehold.internal.schema.Encodings;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.value.TableNames;
import dev.leasehold.internal.value.UserCode;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionUse;
import dev.leasehold.internal.version.VersionedCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Opens a member's tables, and checks each codec against its table's entry first. */
final class OpenTables {
  /** How long a scan for moved fields may take for a page, while a table waits for it. */
  private static final long SCAN_PATIENCE_NANOS = 5 * Timing.SECOND_NANOS;

  private static final Logger LOG = Logs.of(OpenTables.class);

  private record Opening(String table, Codec<?> codec) {}

  private final OwnedKeys owned;
  private final Map<Opening, FieldsWatch> checks = new HashMap<>();
  private final Map<List<String>, KindCheck> kinds = new ConcurrentHashMap<>();

  volatile boolean checksKinds;

  /** The tables that the program has opened, apart from those that it only sees as raw bytes. */
  private final Set<String> names = ConcurrentHashMap.newKeySet();

  OpenTables(OwnedKeys owned) {
    this.owned = owned;
  }

  /** Throws {@link CodecException} if the table's entry does not admit the codec. */
  OwnedTable open(Gate gate, String name, Codec<?> codec) {
    if (codec.equals(Codecs.raw())) {
      return owned.open(name, Codecs.bytes());
    }
    if (names.contains(name)) {
      OwnedTable table = owned.open(name, codec);
      table.requireAdmitted();
      return table;
    }
    requireRoom(name);
    OwnedTable table =
        codec instanceof VersionedCodec<?> versioned
            ? openVersioned(gate, name, versioned)
            : openUndeclared(gate, name, codec);
    count(name);
    return table;
  }

  /** Returns the codec of each table that the program has opened, in the order of their names. */
  Map<String, Codec<?>> codecs() {
    Map<String, Codec<?>> all = new TreeMap<>();
    names.forEach(name -> all.put(name, Objects.requireNonNull(owned.table(name).codec())));
    return all;
  }

  private OwnedTable openUndeclared(Gate gate, String name, Codec<?> codec) {
    owned.schemas.versions.note(Subject.table(name), codec);
    try {
      return codec instanceof JsonCodec<?> json
          ? openJson(gate, name, json)
          : openOther(gate, name, codec);
    } catch (RuntimeException refused) {
      owned.schemas.versions.forget(Subject.table(name), codec);
      throw refused;
    }
  }

  /** Each value says how to read it, so only writes wait for an entry that is away. */
  private OwnedTable openVersioned(Gate gate, String name, VersionedCodec<?> codec) {
    OwnedTable table = owned.table(name);
    if (table.codec() != null) {
      return owned.open(name, codec);
    }
    CodecKinds.check(codec.kind());
    table.open(admitted(gate, Subject.table(name), codec));
    return table;
  }

  /**
   * Notes that this member reads a topic's events, or runs a command's timers.
   *
   * @throws CodecException if it lacks a version that they may have
   */
  void use(Gate gate, Subject subject, Codec<?> codec) {
    if (codec instanceof VersionedCodec<?> versioned) {
      var unused = admitted(gate, subject, versioned);
    } else if (subject.kind() == Subject.Kind.TOPIC && codec instanceof JsonCodec<?> json) {
      owned.schemas.versions.note(subject, codec);
      owned.schemas.versions.noteFields(subject, json, false);
    } else {
      owned.schemas.versions.note(subject, codec);
    }
  }

  private VersionUse admitted(Gate gate, Subject subject, VersionedCodec<?> codec) {
    VersionUse use = owned.schemas.versions.open(subject, codec);
    String refusal = refusalBy(gate, use.verdict, gate.clock.nanos() + gate.timeoutNanos);
    if (refusal != null) {
      owned.schemas.versions.forget(subject, codec);
      throw new CodecException(refusal, null);
    }
    return use;
  }

  private synchronized void count(String name) {
    requireRoom(name);
    names.add(name);
  }

  private void requireRoom(String name) {
    if (names.size() >= Limits.MAX_TABLES && !names.contains(name)) {
      throw new IllegalStateException(
          ("The table '%s' cannot be opened, since a member opens at most %d, and keeps each until it"
                  + " closes. Put what differs, such as a match's number, in the keys of one table")
              .formatted(name, Limits.MAX_TABLES));
    }
  }

  /**
   * If the entry cannot be had in time, or this thread must not wait, the table opens all the same.
   * Its calls then wait for the check.
   */
  private OwnedTable openJson(Gate gate, String name, JsonCodec<?> codec) {
    OwnedTable table = owned.table(name);
    if (table.codec() != null) {
      return owned.open(name, codec);
    }
    Opening opening = new Opening(name, codec);
    FieldsWatch check = check(gate, opening, new TableSchema(name, codec));
    String refusal = refusalBy(gate, check.verdict, check.deadlineNanos);
    // A service must not start, and then fail its writes, while a large table is being scanned.
    for (long seen = 0; refusal == null && mayWait(gate) && check.pagesScanned.get() > seen; ) {
      seen = check.pagesScanned.get();
      refusal = refusalBy(gate, check.verdict, gate.clock.nanos() + SCAN_PATIENCE_NANOS);
    }
    if (refusal != null) {
      forget(opening, check);
      throw new CodecException(refusal, null);
    }
    table.open(check.schema);
    return table;
  }

  /**
   * Such a table needs nothing else from its entry. So it serves while that is away, and stops if
   * the entry then turns out not to admit it.
   */
  private OwnedTable openOther(Gate gate, String name, Codec<?> codec) {
    OwnedTable table = owned.table(name);
    List<String> opening = List.of(name, CodecKinds.check(codec.kind()));
    boolean isChecked =
        checksKinds
            && !TableNames.isReserved(name)
            && (table.codec() == null || codec.equals(table.codec()));
    KindCheck check = isChecked ? checkKind(gate, opening) : null;
    String refusal = check == null ? null : refusalBy(gate, check.verdict, check.deadlineNanos);
    if (refusal != null) {
      kinds.remove(opening);
      throw new CodecException(refusal, null);
    }
    if (table.codec() == null && codec instanceof Schema<?> schema && mayWait(gate)) {
      addEncodings(gate, name, schema.encodings());
    }
    owned.open(name, codec);
    if (check != null) {
      table.admitBy(check.verdict);
      var unused = check.verdict.thenRun(() -> kinds.remove(opening));
    }
    return table;
  }

  /** Waits for a verdict if this thread may. Returns null if there is none, or it is no refusal. */
  private static @Nullable String refusalBy(
      Gate gate, CompletableFuture<Optional<String>> verdict, long deadlineNanos) {
    if (mayWait(gate)) {
      long leftNanos = deadlineNanos - gate.clock.nanos();
      verdict.copy().completeOnTimeout(Optional.empty(), leftNanos, TimeUnit.NANOSECONDS).join();
    }
    return verdict.getNow(Optional.empty()).orElse(null);
  }

  static String refusal(String table, CodecException reason) {
    return refusal(Subject.table(table), reason);
  }

  static String refusal(Subject subject, CodecException reason) {
    return "This build cannot use " + subject + ". " + reason.getMessage();
  }

  private KindCheck checkKind(Gate gate, List<String> opening) {
    KindCheck fresh = new KindCheck(gate, entries(gate, owned), opening.get(0), opening.get(1));
    KindCheck earlier = kinds.putIfAbsent(opening, fresh);
    if (earlier != null) {
      return earlier;
    }
    fresh.start();
    return fresh;
  }

  /** A table of messages needs nothing from its entry, so it opens unchecked while that is away. */
  private void addEncodings(Gate gate, String table, Map<String, String> encodings) {
    if (encodings.isEmpty()) {
      return;
    }
    Table<byte[]> entries = new BlockingTable<>(gate, entries(gate, owned));
    String key = Encodings.keyOf(table);
    try {
      boolean isAdded;
      do {
        byte[] stored = entries.get(key);
        SchemaEntry entry = SchemaEntry.of(stored);
        SchemaEntry grown = Encodings.addedTo(entry, table, encodings);
        isAdded = grown.equals(entry) || entries.compareAndSet(key, stored, grown.toBytes());
      } while (!isAdded);
    } catch (CodecException e) {
      throw new CodecException(refusal(table, e), null);
    } catch (LeaseholdException e) {
      LOG.warn(
          "The types of the fields in the table '{}' have not been compared with those of earlier builds",
          table,
          e);
    }
  }

  /** Whether this thread may wait for an entry. */
  static boolean mayWait(Gate gate) {
    return gate.isOpen() && !UserCode.isRunning() && !gate.entrance.mustNotBlock();
  }

  OpenSchemas schemas() {
    return owned.schemas;
  }

  /** Returns the calls on the table of entries. */
  static TableCalls<byte[]> entries(Gate gate, OwnedKeys owned) {
    return new TableCalls<>(gate, owned.open(SchemaEntry.TABLE, Codecs.bytes()), Codecs.bytes(), 0);
  }

  private synchronized FieldsWatch check(Gate gate, Opening opening, TableSchema schema) {
    FieldsWatch check = checks.get(opening);
    if (check == null) {
      check = new FieldsWatch(gate, schema);
      checks.put(opening, check);
      check.start();
    }
    return check;
  }

  private synchronized void forget(Opening opening, FieldsWatch check) {
    checks.remove(opening, check);
    check.stop();
  }
}
