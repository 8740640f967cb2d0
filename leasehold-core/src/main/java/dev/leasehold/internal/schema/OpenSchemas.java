package dev.leasehold.internal.schema;

import dev.leasehold.Codec;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.UnknownFields;
import dev.leasehold.internal.codec.json.Guest;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.value.Payloads;
import dev.leasehold.internal.value.ScratchCells;
import dev.leasehold.internal.value.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of all JSON tables that one member has opened. What they say of a class also holds
 * for its objects in arguments, results and events. Any thread may ask.
 */
public final class OpenSchemas implements Payloads {
  private final List<TableSchema> all = new CopyOnWriteArrayList<>();

  /** What payloads have missed that was given up in the tables which were open at the time. */
  private final OutdatedTypes.Pardon pardon = new OutdatedTypes.Pardon();

  public void add(TableSchema schema) {
    schema.onRetirement = () -> excuse(Source.NO_TABLE, missed -> true);
    schema.onFirstEntry = () -> judgeEarlierReads(schema);
    all.add(schema);
    // The entry has come by now, unless its shard is down or the caller could not wait.
    judgeEarlierReads(schema);
  }

  /**
   * A payload that was read before a table opened has missed nothing that the table has given up,
   * unless one that opens later still has that in use.
   */
  private synchronized void judgeEarlierReads(TableSchema opened) {
    Set<Setting> inUse = opened.byClass.inUse();
    OutdatedTypes.revoke(pardon, missed -> inUse.contains(missed.withoutContent()));
    if (!opened.byClass.givenUp().isEmpty()) {
      excuse(Source.NO_TABLE, missed -> true);
    }
  }

  /** Ends those of some reads in part that have missed only what is {@link #givenUpIn} a table. */
  public synchronized void excuse(String table, Predicate<Setting> among) {
    Predicate<Setting> givenUp = givenUpIn(table).and(among);
    if (table.equals(Source.NO_TABLE)) {
      OutdatedTypes.pardon(pardon, table, givenUp);
    } else {
      OutdatedTypes.givenUp(table, givenUp);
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
    Predicate<Setting> givenUp = found.and(givenUpIn(table));
    OutdatedTypes.readPardoned(pardon, unknown.without(givenUp.negate()), name);
    return unknown.without(givenUp);
  }

  public void lostLease() {
    all.forEach(TableSchema::lostLease);
  }

  /** Hears that the member has a new lease. */
  public void joined(long nowNanos) {
    all.forEach(schema -> schema.rejoined(nowNanos));
  }

  @Override
  public Value seal(Codec<?> codec, Value encoded, ScratchCells cells) {
    requireNoHeldField(codec, encoded, cells);
    return PayloadType.withLegend(codec, encoded);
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
      for (TableSchema schema : all) {
        schema
            .byClass
            .held()
            .forEach(
                (field, path) -> {
                  if (schema.held.holds(path)
                      && PayloadType.of(json).sets(bytes, field)
                      && !schema.held.isLeftOver(path, payload, cells)) {
                    throw schema.held.refusal(cells, 0, path);
                  }
                });
      }
    }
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
   * @throws dev.leasehold.CodecException if this build would take a part of it in another sense
   *     than its writer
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
      return reading.json.decode(json.withGuests(reading::guestsOf), source);
    }
    return payload.decode(codec, source);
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
      if (legend != null && !(legend.saysNothing() && PayloadType.of(codec).spellsAllOut)) {
        check(legend)
            .requireSameSense(
                (fact, other) -> all.stream().anyMatch(schema -> schema.admitsBoth(fact, other)));
      }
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
      all.forEach(schema -> guests.putAll(schema.guestsOf(outline.type())));
      return guests;
    }
  }

  /**
   * Tells the missed fields that an operator has given up, as far as this member has heard. For
   * {@link Source#NO_TABLE}, one table must have retired the field, and none may have it in use.
   */
  public Predicate<Setting> givenUpIn(String table) {
    List<ClassFields> known = concerning(table).map(schema -> schema.byClass).toList();
    return missed ->
        known.stream().anyMatch(each -> each.givenUp().contains(missed.withoutContent()))
            && known.stream().noneMatch(each -> each.inUse().contains(missed.withoutContent()));
  }

  public boolean hasGivenUpAny() {
    return all.stream().anyMatch(schema -> !schema.byClass.givenUp().isEmpty());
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
    return all.stream()
        .filter(schema -> schema.refusal() == null)
        .filter(schema -> table.equals(Source.NO_TABLE) || table.equals(schema.key.name()));
  }
}
