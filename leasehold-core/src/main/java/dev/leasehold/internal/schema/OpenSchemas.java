package dev.leasehold.internal.schema;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.UnknownFields;
import dev.leasehold.internal.codec.json.Guest;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.schema.TableSchema.ClassGuests;
import dev.leasehold.internal.value.Payloads;
import dev.leasehold.internal.value.ScratchCells;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.OpenVersions;
import dev.leasehold.internal.version.RetiredFields;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionUse;
import dev.leasehold.internal.version.VersionedCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of all JSON tables that one member has opened. What they say of a class also holds
 * for its objects in arguments, results and events. Any thread may ask. Every payload does, so the
 * answers come from indexes, whose size follows the build's classes and not its tables.
 */
public final class OpenSchemas implements Payloads {
  /** What the member uses, for the switches of declared versions. */
  public final OpenVersions versions = new OpenVersions();

  private final Map<String, TableSchema> byName = new ConcurrentHashMap<>();
  private final TableIndex<Setting> held = new TableIndex<>();
  private final TableIndex<Setting> givenUp = new TableIndex<>();
  private final TableIndex<Setting> inUse = new TableIndex<>();
  private final TableIndex<Set<String>> forms = new TableIndex<>();
  private final TableIndex<ClassGuests> guestsOfClasses = new TableIndex<>();

  /** What payloads have missed that was given up in the tables which were open at the time. */
  private final OutdatedTypes.Pardon pardon = new OutdatedTypes.Pardon();

  public void add(TableSchema schema) {
    schema.onRetirement = () -> excuse(Source.NO_TABLE, missed -> true);
    schema.onFirstEntry = () -> judgeEarlierReads(schema);
    schema.onChange = () -> index(schema);
    byName.put(schema.key.name(), schema);
    index(schema);
    var unused = schema.verdict.thenRun(schema.onChange);
    // The entry has come by now, unless its shard is down or the caller could not wait.
    judgeEarlierReads(schema);
  }

  /** A table that has refused this build says nothing of its classes. */
  private void index(TableSchema schema) {
    synchronized (byName) {
      boolean counts = schema.refusal() == null;
      ClassFields fields = counts ? schema.byClass : ClassFields.NONE;
      held.put(schema, fields.held().keySet());
      inUse.put(schema, fields.inUse());
      givenUp.put(schema, fields.givenUp());
      forms.put(schema, counts ? schema.forms() : Set.of());
      guestsOfClasses.put(schema, counts ? schema.guestsOfClasses() : Set.of());
    }
  }

  /**
   * A payload that was read before a table opened has missed nothing that the table has given up,
   * unless one that opens later still has that in use.
   */
  private synchronized void judgeEarlierReads(TableSchema opened) {
    Set<Setting> used = opened.byClass.inUse();
    OutdatedTypes.revoke(pardon, missed -> used.contains(missed.withoutContent()));
    if (!opened.byClass.givenUp().isEmpty()) {
      excuse(Source.NO_TABLE, missed -> true);
    }
  }

  /** Ends those of some reads in part that have missed only what is {@link #givenUpIn} a table. */
  public synchronized void excuse(String table, Predicate<Setting> among) {
    Predicate<Setting> isGivenUp = givenUpIn(table).and(among);
    if (table.equals(Source.NO_TABLE)) {
      OutdatedTypes.pardon(pardon, table, isGivenUp);
    } else {
      OutdatedTypes.givenUp(table, isGivenUp);
    }
  }

  /**
   * Returns what a read misses beyond the fields that were found to be given up. A payload's are
   * remembered, since a table that opens later may have them in use.
   */
  public synchronized UnknownFields passOver(
      String table, UnknownFields unknown, Predicate<Setting> found, String name) {
    if (!table.equals(Source.NO_TABLE)) {
      return unknown.without(found);
    }
    // A table may have opened since they were found.
    Predicate<Setting> isGivenUp = found.and(givenUpIn(table));
    OutdatedTypes.readPardoned(pardon, unknown.without(isGivenUp.negate()), name);
    return unknown.without(isGivenUp);
  }

  public void lostLease() {
    versions.lostLease();
    byName.values().forEach(TableSchema::lostLease);
  }

  /** Hears that the member has a new lease. */
  public void joined(long nowNanos) {
    versions.joined();
    byName.values().forEach(schema -> schema.rejoined(nowNanos));
  }

  @Override
  public Value seal(Codec<?> codec, Value encoded, ScratchCells cells) {
    requireNoHeldField(codec, encoded, cells);
    return PayloadType.withLegend(codec, encoded);
  }

  @Override
  public VersionUse use(Subject subject, VersionedCodec<?> codec) {
    return versions.open(subject, codec);
  }

  @Override
  public void writes(Subject subject, JsonCodec<?> codec) {
    versions.noteFields(subject, codec, true);
  }

  @Override
  public Value vouchFor(Value event) {
    return Legend.vouchFor(event);
  }

  @Override
  public Value shield(Value event) {
    return Legend.shield(event);
  }

  @Override
  public Value shorten(Value sealed) {
    return Legend.shorten(sealed);
  }

  private void requireNoHeldField(Codec<?> codec, Value payload, ScratchCells cells) {
    byte[] bytes = payload.bytes();
    if (bytes != null && codec instanceof JsonCodec<?> json) {
      for (Setting field : held.facts()) {
        if (PayloadType.of(json).sets(bytes, field)) {
          requireNotHeld(field, payload, cells);
        }
      }
    }
  }

  private void requireNotHeld(Setting field, Value payload, ScratchCells cells) {
    held.forEach(
        field,
        schema -> {
          String path = schema.byClass.held().get(field);
          if (path != null
              && schema.held.holds(path)
              && !schema.held.isLeftOver(path, payload, cells)) {
            throw schema.held.refusal(cells, 0, path);
          }
        });
  }

  @Override
  public <A> @Nullable A open(
      Codec<A> codec, Value argument, @Nullable Source timer, ScratchCells cells) {
    if (timer != null) {
      return readForProcedure(codec, argument, timer);
    }
    requireNoHeldField(codec, argument, cells);
    return codec instanceof JsonCodec<A> json && needsDecoding(argument)
        ? new Reading(json, argument, true).json.decodeWhole(json)
        : argument.decodeWhole(codec);
  }

  /**
   * Decodes a payload that any build may have written, passing over the unset fields that this one
   * lacks.
   *
   * @throws CodecException if this build would take a part of it in another sense than its writer
   */
  public <T> @Nullable T read(Codec<T> codec, Value payload, Source source) {
    return read(codec, payload, source, false);
  }

  /** The same with a procedure's own codec, which no other service's class stands in for. */
  public <T> @Nullable T readForProcedure(Codec<T> codec, Value payload, Source source) {
    return read(codec, payload, source, true);
  }

  private <T> @Nullable T read(Codec<T> codec, Value payload, Source source, boolean isProcedures) {
    if (codec instanceof JsonCodec<T> json && needsDecoding(payload)) {
      Reading reading = new Reading(json, payload, isProcedures);
      JsonCodec<T> passing = json.withGuests(reading::guestsOf);
      return !isProcedures && reading.mayHoldLaterFields()
          ? reading.json.decode(passing, OpenSchemas::refuseLowered)
          : reading.json.decode(passing, source);
    }
    return payload.decode(codec, source);
  }

  private static void refuseLowered(Codec<?> codec, UnknownFields unknown) {
    throw leftByFunctionDown(unknown.example());
  }

  private static CodecException leftByFunctionDown(String part) {
    return new CodecException(
        ("A function down has made this of a later version, and it holds %s, for which this build"
                + " has no place. It is unchanged. Read it with a build that has the versioned codec")
            .formatted(part),
        null);
  }

  /** Whether an entry has admitted builds with both of two facts about one field's form. */
  private boolean admitsBoth(String fact, int otherMeaning) {
    return forms.facts().stream()
        .filter(facts -> facts.contains(fact))
        .flatMap(Set::stream)
        .anyMatch(other -> Legend.meaningOf(other) == otherMeaning);
  }

  private static boolean needsDecoding(Value payload) {
    return payload.bytes() != null && !payload.isShared();
  }

  /** One payload, which this build takes in the sense of its legend. */
  private final class Reading {
    final Value json;
    private final JsonCodec<?> codec;
    private final boolean isProcedures;
    private final Legend.Split split;
    private @Nullable Function<Outline, Map<String, Guest>> unsetByLegend;

    Reading(JsonCodec<?> codec, Value payload, boolean isProcedures) {
      this.codec = codec;
      this.isProcedures = isProcedures;
      split = Legend.split(Objects.requireNonNull(payload.bytes()));
      json = Value.restore(split.json(), null, payload.traits());
      Legend legend = split.legend();
      if (legend != null
          && !legend.isLowered()
          && !(legend.saysNothing() && PayloadType.of(codec).spellsAllOut)) {
        check(legend).requireSameSense(OpenSchemas.this::admitsBoth);
      } else if (legend != null && legend.isUnchecked()) {
        List<String> retired = RetiredFields.setIn(PayloadType.of(codec).layout(), split.json());
        if (!retired.isEmpty()) {
          throw leftByFunctionDown("a field with the retired name '" + retired.get(0) + "'");
        }
      }
    }

    /**
     * Whether a field that this build lacks may be one that a function down should have removed.
     * Only a class of another name may want just some fields, and only once they have been checked.
     */
    boolean mayHoldLaterFields() {
      Legend legend = split.legend();
      return legend != null
          && legend.isLowered()
          && (legend.isUnchecked() || legend.type() == PayloadType.of(codec).name);
    }

    private LegendCheck check(Legend legend) {
      return new LegendCheck(PayloadType.of(codec), split.json(), legend, isProcedures);
    }

    /** A decoding asks only once it has met a field that it does not know. */
    Map<String, Guest> guestsOf(Outline outline) {
      Map<String, Guest> guests = new HashMap<>();
      Legend legend = split.legend();
      if (legend != null) {
        unsetByLegend = unsetByLegend != null ? unsetByLegend : check(legend).guests();
        guests.putAll(unsetByLegend.apply(outline));
      }
      for (ClassGuests known : guestsOfClasses.facts()) {
        if (known.type() == outline.type()) {
          guests.putAll(known.byName());
        }
      }
      return guests;
    }
  }

  /**
   * Tells the missed fields that an operator has given up, as far as this member has heard. For
   * {@link Source#NO_TABLE}, one table must have retired the field, and none may have it in use.
   */
  public Predicate<Setting> givenUpIn(String table) {
    ClassFields known;
    if (table.equals(Source.NO_TABLE)) {
      synchronized (byName) {
        known = new ClassFields(Map.of(), givenUp.facts(), inUse.facts());
      }
    } else {
      known = concerning(table).map(schema -> schema.byClass).findAny().orElse(ClassFields.NONE);
    }
    return missed ->
        known.givenUp().contains(missed.withoutContent())
            && !known.inUse().contains(missed.withoutContent());
  }

  public boolean hasGivenUpAny() {
    return !givenUp.facts().isEmpty();
  }

  /**
   * Whether {@link #givenUpIn} holds for bytes that were fetched by some time. An older entry
   * proves nothing, since the field may have been allowed and set again.
   */
  public boolean cover(String table, long fetchedNanos) {
    return concerning(table).allMatch(schema -> schema.freshness.covers(fetchedNanos));
  }

  /** Has those entries read anew. */
  public List<Freshness.Wait> refresh(String table, long nowNanos) {
    return concerning(table).map(schema -> schema.freshness.refresh(nowNanos)).toList();
  }

  private Stream<TableSchema> concerning(String table) {
    Stream<TableSchema> named =
        table.equals(Source.NO_TABLE)
            ? byName.values().stream()
            : Stream.ofNullable(byName.get(table));
    return named.filter(schema -> schema.refusal() == null);
  }
}
