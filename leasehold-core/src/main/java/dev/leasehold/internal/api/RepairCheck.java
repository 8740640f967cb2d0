package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.call.CensusCall;
import dev.leasehold.internal.codec.PlainCodecs;
import dev.leasehold.internal.schema.CodecKinds;
import dev.leasehold.internal.schema.HeldFields;
import dev.leasehold.internal.schema.Line;
import dev.leasehold.internal.schema.ReturnedFields;
import dev.leasehold.internal.schema.Rollout;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.schema.ValueCheck;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.Conversion;
import dev.leasehold.internal.version.VersionMark;
import dev.leasehold.internal.version.VersionUse;
import dev.leasehold.internal.wire.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds bytes that no codec has just made to a table's entry: those of {@code put}, {@code import}
 * and a restore. Some build must be able to read them, and they must set no held field. For one
 * thread.
 */
public final class RepairCheck {
  /** A long import must hear of a field that is retired meanwhile. */
  private static final long ENTRY_LIFE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An entry, and what stands in the way of each held field that has been asked about. */
  private record Known(
      SchemaEntry entry,
      ValueCheck check,
      Map<String, Optional<String>> obstacles,
      long readNanos) {}

  /** Gives the gate for a call that begins now, which may have less time than the one before. */
  private final Supplier<Gate> gates;

  private final Clock clock;
  private final TableCalls<?> calls;
  private final TableCalls<byte[]> entries;
  private final String table;

  /** Null for a service, whose bytes are its own. */
  private @Nullable RunningBuilds builds;

  final VersionRepair versions;

  private @Nullable Known known;

  RepairCheck(Supplier<Gate> gates, TableCalls<?> calls) {
    this.gates = gates;
    Gate gate = gates.get();
    clock = gate.clock;
    this.calls = calls;
    entries = OpenTables.entries(gate, gate.entrance.keys());
    table = calls.table.name;
    versions = new VersionRepair(gate, table, () -> known().entry.versions().written());
  }

  /** Takes a tool's view of a table. */
  public static RepairCheck of(Table<?> table) {
    BlockingTable<?> own = (BlockingTable<?>) table;
    RepairCheck check = new RepairCheck(() -> own.gate, own.calls);
    if (own.calls.codec.equals(check.entries.codec) && !check.table.equals(SchemaEntry.TABLE)) {
      check.builds = new RunningBuilds(own.gate, check.table);
    }
    return check;
  }

  /**
   * Throws {@link CodecException} with the reason why a value must not be written.
   *
   * @param present what it is to replace. A held field that is set there may stay so
   * @param isTrial false if the write follows. As for any write, a hold then ends if no member
   *     lacks the field
   */
  public void require(Value value, Value present, boolean isTrial) {
    requireByEntry(value, present, isTrial);
    List<byte[]> values = Stream.ofNullable(value.bare().bytes()).toList();
    for (Conversion tried : inMembers(values).orElse(List.of())) {
      if (tried.bytes() == null) {
        throw new CodecException(tried.problem(), null);
      }
    }
  }

  /**
   * Returns a value in the version that its table stores. A tool must ask this before anything
   * else, and from then on holds up the end of any migration.
   *
   * @throws CodecException if nothing can convert it without a loss
   */
  public Value inStoredVersion(Value value) {
    byte[] bytes = value.bare().bytes();
    VersionUse own = calls.table.versions;
    if (bytes == null) {
      return value;
    } else if (own != null) {
      var unused = own.codec.decode(bytes);
      return value.restated(own.stored(bytes, null));
    }
    Conversion conversion = inStoredVersion(List.of(bytes)).get(0);
    if (!conversion.problem().isEmpty()) {
      throw new CodecException(conversion.problem(), null);
    }
    return value.restated(Objects.requireNonNull(conversion.bytes()));
  }

  /** The same for a tool's many values, without times to live. One with a problem is no good. */
  public List<Conversion> inStoredVersion(List<byte[]> values) {
    return versions.convert(values);
  }

  /**
   * Returns each of an operator's values as its class writes it, or with the reason why no running
   * build could. Stored bytes that are put back need only pass {@link #require}.
   *
   * @param isForced whether they may stay as they are if no member has the classes
   * @throws NotAppliedException if only a member could check them, and none answers
   */
  public List<Conversion> asWritten(List<byte[]> values, boolean isForced) {
    Optional<List<Conversion>> made = inMembers(values);
    if (made.isEmpty() && builds != null && !values.isEmpty() && !isForced && needsClasses()) {
      builds.lookAgain();
      throw new NotAppliedException(
          ("Only your service can check a value of the table '%s', and no member that has opened it"
                  + " answers. Start one. With --force, values are stored unchecked, and the game may"
                  + " be unable to read or write them")
              .formatted(table));
    }
    return made.orElseGet(() -> values.stream().map(value -> new Conversion(value, "")).toList());
  }

  private Optional<List<Conversion>> inMembers(List<byte[]> values) {
    return builds == null || values.isEmpty() ? Optional.empty() : builds.rewrite(values);
  }

  /** A member of 0.12.0 does not answer for a codec of the service's own. */
  private boolean needsClasses() {
    return gates.get().entrance.keys().clusterLevel.has(Level.V0_13)
        && !table.startsWith("leasehold.")
        && kinds().stream().anyMatch(kind -> PlainCodecs.ofKind(kind).isEmpty());
  }

  /** Returns the kinds of codec that the table admits, or none if no build has recorded one. */
  public Set<String> kinds() {
    return CodecKinds.of(known().entry);
  }

  /** The part of {@link #require} that needs no member's classes. */
  public void requireByEntry(Value value, Value present, boolean isTrial) {
    byte[] bytes = value.bare().bytes();
    if (bytes == null) {
      return;
    }
    Known now = known();
    now.check.require(table, bytes);
    if (table.equals(SchemaEntry.TABLE)) {
      ValueCheck.requireNoOtherEntry(bytes, present.bare().bytes());
    }
    // Only builds without versions hold fields, and they read only version 0.
    List<String> paths =
        now.entry.rollout().held().stream()
            .filter(path -> VersionMark.versionOfAny(bytes) == 0)
            .filter(path -> HeldFields.sets(now.entry, path, present, value))
            .toList();
    for (String path : paths) {
      Optional<String> obstacle =
          now.obstacles.computeIfAbsent(path, unused -> obstacleTo(path, now.entry));
      if (obstacle.isPresent()) {
        throw HeldFields.refusal(table, path, obstacle.get());
      }
    }
    for (String path : isTrial ? List.<String>of() : paths) {
      if (!endHold(path, now.entry)) {
        requireByEntry(value, present, false);
        return;
      }
    }
  }

  /**
   * Ends a field's hold although members may lack it.
   *
   * @throws CodecException if a member drops it, which it would go on doing until it had heard
   */
  public void allow(String path) {
    SchemaEntry entry;
    do {
      entry = entry();
      Optional<String> obstacle =
          entry.rollout().held().contains(path) && ReturnedFields.has(entry, path)
              ? census(ReturnedFields.inCensusOfDroppers(path))
              : Optional.empty();
      if (obstacle.isPresent()) {
        throw new CodecException(
            ("%s stays held, since %s. That member lists it in @Retired, and could drop what is"
                    + " set. Replace it first")
                .formatted(path, obstacle.get()),
            null);
      }
    } while (!endHold(path, entry));
  }

  /** Returns false if a member that drops the field has arrived since an entry was read. */
  private boolean endHold(String path, SchemaEntry beforeCensus) {
    long arrivals = ReturnedFields.arrivals(beforeCensus, path);
    known = null;
    byte[] after =
        gates
            .get()
            .await(
                entries.update(
                    table, "allow", entry -> Rollout.allowing(entry, path, arrivals), null));
    return !SchemaEntry.of(after).rollout().held().contains(path);
  }

  private Known known() {
    if (known == null || clock.nanos() - known.readNanos > ENTRY_LIFE_NANOS) {
      SchemaEntry entry = entry();
      known = new Known(entry, new ValueCheck(entry), new HashMap<>(), clock.nanos());
    }
    return known;
  }

  /**
   * A service goes by the entry that its other writes go by, and so needs no further shard. Only a
   * table of bytes may be a tool's view of one that has an entry.
   */
  private SchemaEntry entry() {
    TableSchema own = calls.table.schema;
    if (own != null && own.isAdmitted()) {
      return own.held.entry();
    }
    return (own == null && !calls.codec.equals(entries.codec))
        ? SchemaEntry.NONE
        : SchemaEntry.of(new ToolAccess(List.of(gates.get())).storedEntry(table));
  }

  /** A tool has no build, so its write does not show that a retired field is wanted again. */
  private Optional<String> obstacleTo(String path, SchemaEntry entry) {
    TableSchema own = calls.table.schema;
    Line line = entry.field(path);
    if (own != null && own.lacks(path)) {
      return Optional.of("this member lacks it");
    } else if (own == null && line != null && line.notes().contains(Line.Note.RETIRED)) {
      return Optional.of("it has been retired, and no build that has it has started since");
    }
    return census(ReturnedFields.inCensus(entry, path));
  }

  private Optional<String> census(String asked) {
    return gates
        .get()
        .await(
            new PreparedCall<Optional<String>, Optional<String>>(
                SchemaEntry.TABLE,
                "census",
                (router, done) -> new CensusCall(router, table, asked, done),
                obstacle -> obstacle));
  }
}
