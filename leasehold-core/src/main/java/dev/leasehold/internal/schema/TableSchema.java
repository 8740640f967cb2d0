package dev.leasehold.internal.schema;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.json.Guest;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.ListedFields;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.store.Key;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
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

  public final HeldFields held;
  public final Freshness freshness = new Freshness();

  volatile ClassFields byClass = ClassFields.NONE;

  /** It runs whenever this member has learnt the entry, before the next two. */
  volatile Runnable onChange = () -> {};

  /** It runs when this member has learnt of a further retirement. */
  volatile Runnable onRetirement = () -> {};

  /** It runs when this member has first learnt the entry, with all retirements until then. */
  volatile Runnable onFirstEntry = () -> {};

  /** A time without a lease, since which the entry has not been read. */
  private record Absence(boolean hasEnded, Arrival back) {}

  private final AtomicReference<@Nullable Absence> absence = new AtomicReference<>();
  private final BuildFields build;
  private final Arrival start;
  private final Map<String, Long> readNanos = new ConcurrentHashMap<>();
  private @Nullable Integer retirements;
  private volatile SchemaEntry known;
  private Set<Line> lacked = Set.of();
  private Set<Line> lackedOrDropped = Set.of();
  private SchemaEntry atStart = SchemaEntry.NONE;
  private int entriesLearnt;
  private volatile Set<String> lackedNames = Set.of();
  private volatile IdentityHashMap<Outline, Map<String, Guest>> guests = new IdentityHashMap<>();
  private volatile IdentityHashMap<Outline, Map<String, Guest>> guestsAfterAbsence = guests;

  /** It may run the constructors of the codec's classes. */
  public TableSchema(String table, JsonCodec<?> plain) {
    key = new Key(SchemaEntry.TABLE, table);
    build = new BuildFields(plain);
    start = new Arrival(build);
    known = build.entry;
    held = new HeldFields(table);
    codec =
        plain.withGuests(
            outline ->
                (absence.get() == null ? guests : guestsAfterAbsence)
                    .getOrDefault(outline, Map.of()));
  }

  /**
   * Hears, on any thread, that the member's lease has ended. A census may now pass it over, so it
   * drops no field until it has read the entry under its next lease.
   */
  void lostLease() {
    absence.set(new Absence(false, new Arrival(build)));
  }

  void rejoined(long nowNanos) {
    Absence ended = new Absence(true, new Arrival(build));
    absence.set(ended);
    var unused = freshness.refresh(nowNanos).learnt().thenRun(() -> caughtUp(ended));
  }

  private void caughtUp(@Nullable Absence with) {
    if (with != null
        && with.hasEnded
        && with.back.countedIn(known).equals(known)
        && absence.compareAndSet(with, null)) {
      readNanos.clear();
      excuseDropped();
    }
  }

  /** Reads during an absence have counted the fields that this build drops as missed. */
  private void excuseDropped() {
    Set<Setting> dropped = new HashSet<>();
    for (EntryMerge.Pair pair : Guests.pairs(known, build)) {
      known.at(pair.known()).stream()
          .filter(line -> lackedOrDropped.contains(line) && !lacked.contains(line))
          .forEach(line -> dropped.add(build.fieldOfClass(pair.own(), line.name())));
    }
    dropped.removeAll(byClass.inUse());
    OutdatedTypes.givenUp(key.name(), missed -> dropped.contains(missed.withoutContent()));
    OutdatedTypes.givenUp(Source.NO_TABLE, missed -> dropped.contains(missed.withoutContent()));
  }

  public boolean isAdmitted() {
    return verdict.isDone() && refusal() == null;
  }

  /**
   * Whether a value can be shown before the entry has admitted this build. One that does not fit
   * could take a missing field, an ordinal or a place in an array in another sense than its writer.
   */
  public boolean readsWithoutEntry(byte[] bytes) {
    return build.spellsAllOut(bytes) && codec.writesAgain(bytes);
  }

  /** Returns why this build must not use the table, or null if nothing says so yet. */
  public @Nullable String refusal() {
    return verdict.getNow(Optional.empty()).orElse(null);
  }

  /**
   * Returns the entry with this build's fields, of which it holds the added ones. That is an equal
   * one if it had them all.
   *
   * @throws CodecException if this build does not fit it
   */
  public SchemaEntry addedTo(SchemaEntry entry) {
    CodecKinds.requireUndeclared(entry, key.name(), JsonCodec.KIND);
    try {
      return ReturnedFields.marked(entry, mergedInto(entry));
    } catch (CodecException misfit) {
      String reason = String.valueOf(misfit.getMessage());
      throw reason.contains(ListedFields.TO_DECLARE)
          ? misfit
          : new CodecException(reason + ". " + ListedFields.TO_DECLARE, misfit);
    }
  }

  /** Returns an entry that has this build's fields, with those marked that it moves. */
  public SchemaEntry withMoves(SchemaEntry entry) {
    return MovedFields.marked(entry, build);
  }

  /** Returns the fields that earlier builds move, and that this one would drop. */
  public MovedFields movedIn(SchemaEntry entry) {
    return new MovedFields(entry, build);
  }

  /** Returns what this member must make of the entry before it drops a field that has returned. */
  public SchemaEntry withArrival(SchemaEntry entry) {
    Absence last = absence.get();
    return (last != null && last.back.hasLooked() ? last.back : start).countedIn(entry);
  }

  private SchemaEntry mergedInto(SchemaEntry entry) {
    SchemaEntry grown = EntryMerge.of(entry, build);
    List<String> added =
        grown.list().stream()
            .filter(each -> each.line().notes().contains(Line.Note.ADDED))
            .map(SchemaEntry.Listed::path)
            .filter(path -> entry.field(path) == null && grown.field(path) != null)
            .toList();
    return grown.with(grown.rollout().holding(added));
  }

  /** Takes in other builds' fields. */
  public void learn(SchemaEntry entry) {
    entriesLearnt++;
    guests = Guests.of(entry, build);
    guestsAfterAbsence = Guests.droppingNothing(entry, build);
    known = withOwnFields(entry);
    lacked = Guests.lacked(known, build);
    lackedOrDropped = Guests.lackedOrDropped(known, build);
    codec.assume(Guests.keepDefaults(known, build));
    SchemaEntry binding = withHoldsThatBind(known);
    held.learn(binding);
    byClass = ClassFields.of(binding, build, lacked);
    onChange.run();
    if (!lacked.isEmpty()) {
      OutdatedTypes.unset(key.name(), unsetGuests());
    }
    lackedNames = lacked.stream().map(Line::name).collect(Collectors.toSet());
    learnRetired(entry.rollout().retired());
    if (entriesLearnt == 1) {
      onFirstEntry.run();
    }
    Absence last = absence.get();
    if (last != null && last.back.hasLooked()) {
      caughtUp(last);
    }
  }

  /**
   * A member that was running when a field was removed does not use it. What looks like the field's
   * return may be a restart of its own build, so that hold is only for those that start later.
   */
  private SchemaEntry withHoldsThatBind(SchemaEntry entry) {
    Rollout rollout = entry.rollout();
    if (!verdict.isDone()) {
      atStart = entry;
    }
    for (String path : entry.rollout().held()) {
      if (!rollout.retired().contains(path)
          && !ReturnedFields.has(atStart, path)
          && ReturnedFields.has(entry, path)) {
        rollout = rollout.allowing(path);
      }
    }
    return entry.with(rollout);
  }

  /** A class may have several outlines, which must agree. */
  private Set<Setting> unsetGuests() {
    Map<Class<?>, Set<Setting>> byClass = new HashMap<>();
    for (Outline outline : build.outlines()) {
      Class<?> type = outline.type();
      if (type != null) {
        Set<Setting> unset = new HashSet<>();
        guests
            .getOrDefault(outline, Map.of())
            .forEach((name, guest) -> unset.add(guest.in(type, name)));
        byClass.computeIfAbsent(type, unused -> unset).retainAll(unset);
      }
    }
    return byClass.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
  }

  /**
   * Whether this process has missed a field that is newer than what it has heard of the entry. It
   * may be unset.
   */
  public boolean mayBeBehind() {
    return !lackedNames.containsAll(OutdatedTypes.unseenIn(codec));
  }

  /** This build may write as soon as it has added them, and before its watch has shown them. */
  private SchemaEntry withOwnFields(SchemaEntry entry) {
    try {
      // A build that was running when another dropped a field has not brought that back.
      return verdict.isDone() ? mergedInto(entry) : addedTo(entry);
    } catch (CodecException misfit) {
      return entry;
    }
  }

  /** Only a retirement that comes after a read gives up what that read has missed. */
  private void learnRetired(List<String> paths) {
    int seen = Objects.requireNonNullElse(retirements, paths.size());
    for (String path : paths.subList(Math.min(seen, paths.size()), paths.size())) {
      OutdatedTypes.retired(
          key.name(),
          name ->
              (path.endsWith("." + name) || path.endsWith("[" + name + "]")) && !missesAny(name));
    }
    retirements = paths.size();
    if (seen < paths.size()) {
      onRetirement.run();
    }
  }

  /** Whether this build lacks a field of that name, in any class, that writes may set. */
  private boolean missesAny(String name) {
    Set<Line> inUse = Collections.newSetFromMap(new IdentityHashMap<>());
    inUse.addAll(lacked);
    known.rollout().held().forEach(path -> inUse.remove(known.field(path)));
    return inUse.stream().anyMatch(line -> line.name().equals(name));
  }

  /** Whether this build would miss or drop the field at a path if it were set. */
  public boolean lacks(String path) {
    Line line = known.field(path);
    return refusal() == null && (line == null || lackedOrDropped.contains(line));
  }

  /** Whether a census that asks this must count the member. */
  public boolean standsInTheWayOf(String asked) {
    String path = ReturnedFields.pathOf(asked);
    Line line = known.field(path);
    return lacks(path)
        && !(ReturnedFields.asksForDroppers(asked) && line != null && lacked.contains(line));
  }

  /** Returns what a census asks other members about the field at a path. */
  public String inCensus(String path) {
    return ReturnedFields.inCensus(known, path);
  }

  public int entriesLearnt() {
    return entriesLearnt;
  }

  /** Takes in an entry that was read because a value had those unknown fields. */
  public void readFor(String fields, byte @Nullable [] entry, long nowNanos) {
    if (readNanos.size() > MOST_READS_KEPT) {
      readNanos.clear();
    }
    Absence last = absence.get();
    if (readNanos.putIfAbsent(fields, nowNanos) != null && last == null) {
      return;
    }
    try {
      if (entry != null) {
        learn(SchemaEntry.of(entry));
      }
      caughtUp(last);
      if (last == null) {
        excuseDropped();
      }
    } catch (CodecException unreadable) {
      // The entry's watch logs this, and the fields stay unknown.
    }
  }

  /** Whether that had happened by some time, so that another read would show nothing more. */
  public boolean wasReadFor(String fields, long byNanos) {
    return absence.get() == null && readNanos.getOrDefault(fields, Long.MAX_VALUE) < byNanos;
  }

  /** Returns, for each field's form, the facts that the entry has admitted. */
  Set<Set<String>> forms() {
    return known.places().stream()
        .flatMap(List::stream)
        .filter(line -> line.step() == Line.Step.FORM)
        .map(Line::kinds)
        .collect(Collectors.toSet());
  }

  /** The guests of a class, for a payload that holds it too. */
  record ClassGuests(@Nullable Class<?> type, Map<String, Guest> byName) {}

  Set<ClassGuests> guestsOfClasses() {
    Map<@Nullable Class<?>, ClassGuests> found = new HashMap<>();
    guests.forEach(
        (outline, byName) ->
            found.putIfAbsent(outline.type(), new ClassGuests(outline.type(), byName)));
    return Set.copyOf(found.values());
  }
}
