package dev.leasehold.internal.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.json.Assumption;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.schema.Line.Step;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionedCodec;
import dev.leasehold.internal.version.Versions;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Holds a build to the entry of its newest declared version. Each version of JSON has the same
 * entry as a class without versions, and {@link EntryMerge} compares both. It is kept inside the
 * entry of its subject, from the switch to that version on.
 */
public final class VersionEntries {
  private static final Logger LOG = Logs.of(VersionEntries.class);

  private final Subject subject;
  private final VersionedCodec<?> codec;
  private final int version;

  /** Null unless the codec is {@code Codecs.json}. */
  private final @Nullable BuildFields build;

  private final BooleanSupplier isCurrent;

  /**
   * Whether this build has shared its version before that could have an entry. The upgrade must not
   * end it then, and the entry takes it as it is.
   */
  private boolean hasRunUnchecked;

  /**
   * It may run the constructors of the codec's classes.
   *
   * @param isCurrent false while release 0.12.0 may run, which would drop a version's entry. Only
   *     the layout is recorded until then
   */
  public VersionEntries(Subject subject, VersionedCodec<?> codec, BooleanSupplier isCurrent) {
    this.isCurrent = isCurrent;
    this.subject = subject;
    this.codec = codec;
    version = codec.range.newest();
    build = codec.plain instanceof JsonCodec<?> json ? PayloadType.of(json).build : null;
  }

  /** Returns the entry of one version, which has no fields if none has been recorded. */
  public static SchemaEntry of(SchemaEntry outer, int version) {
    String stored = outer.versions().entries().get(version);
    return version == 0 ? outer : SchemaEntry.of(stored == null ? null : stored.getBytes(UTF_8));
  }

  /**
   * Returns a number that two builds share only if they take the bytes of their newest version in
   * the same sense. Builds meet in calls before any entry has that version.
   */
  public static long modelOf(VersionedCodec<?> codec) {
    return codec.plain instanceof JsonCodec<?> json && !json.isPlainRecord()
        ? Digest.mix(codec.model, PayloadType.of(json).digest) | 1
        : codec.model;
  }

  /**
   * Returns a subject's entry with this build in it, if its version has ever been written. That is
   * an equal one if nothing was missing.
   *
   * @throws CodecException if the build does not fit
   */
  public SchemaEntry joined(SchemaEntry outer) {
    Versions versions = outer.versions();
    hasRunUnchecked |= versions.hasReached(version) && !isCurrent.getAsBoolean();
    return versions.hasReached(version) ? recorded(outer, true) : outer;
  }

  /** The same for a version of which nothing is stored yet, or whose entry exists. */
  public SchemaEntry offered(SchemaEntry outer) {
    return recorded(outer, outer.versions().hasReached(version));
  }

  /** Whether this build's version is written although no build has recorded it in full. */
  public boolean isMissingIn(Versions versions) {
    return versions.written() == version
        && !(build == null || !isCurrent.getAsBoolean() ? versions.layouts() : versions.entries())
            .containsKey(version);
  }

  private SchemaEntry recorded(SchemaEntry outer, boolean mayBeStored) {
    Versions versions = outer.versions().withLayout(version, codec.layout);
    if (build == null) {
      return outer.with(versions);
    }
    SchemaEntry known = of(outer, version);
    SchemaEntry grown = MovedFields.marked(mergedOrAccepted(known, build, outer), build);
    if (mayBeStored && !known.hasFields()) {
      grown = withFixedDefaults(grown);
    }
    return outer.with(
        grown.equals(known) || !isCurrent.getAsBoolean()
            ? versions
            : versions.withEntry(version, new String(grown.toBytes(), UTF_8)));
  }

  private SchemaEntry mergedOrAccepted(SchemaEntry known, BuildFields own, SchemaEntry outer) {
    try {
      return merged(known, own, outer);
    } catch (CodecException misfit) {
      if (!hasRunUnchecked) {
        throw misfit;
      }
      SchemaEntry both = EntryMerge.accepting(known, own);
      LOG.warn("Two builds that use {} differ, and both go on. {}", subject, misfit.getMessage());
      return both;
    }
  }

  /**
   * Throws {@link CodecException} if a migration between classes reads a stored version with a
   * class that the entry of that version would not admit.
   */
  public void requireEarlierClassesFit(SchemaEntry outer) {
    Versions versions = outer.versions();
    int first = Math.max(versions.oldest(), codec.range.oldest());
    for (int earlier = first; earlier < version && earlier <= versions.newest(); earlier++) {
      SchemaEntry known = of(outer, earlier);
      if (known.hasFields() && codec.readerOf(earlier) instanceof JsonCodec<?> json) {
        requireFit(known, PayloadType.of(json).build, earlier, outer);
      }
    }
  }

  private void requireFit(SchemaEntry known, BuildFields own, int earlier, SchemaEntry outer) {
    Forms forms = new Forms(earlier == 0 ? "" : "version " + earlier);
    try {
      SchemaEntry grown = EntryMerge.of(known, own, forms);
      forms.requireAccepted(outer, "name", subject.entry());
      if (new MovedFields(grown, own).needScan()) {
        throw EntryMerge.refusal(
            "It would drop a retired field that a build of that version moves");
      }
    } catch (CodecException misfit) {
      throw new CodecException(
          "Its migration reads version %d with a class that differs from that version's. %s"
              .formatted(earlier, misfit.getMessage()),
          misfit);
    }
  }

  private SchemaEntry merged(SchemaEntry known, BuildFields own, SchemaEntry outer) {
    Forms forms = new Forms("version " + version);
    try {
      SchemaEntry grown = EntryMerge.of(known, own, forms);
      forms.requireAccepted(outer, "name", subject.entry());
      return grown;
    } catch (CodecException misfit) {
      throw new CodecException(
          ("Its version %d differs from that of another build. Declare the change as a migration to"
                  + " version %d. %s")
              .formatted(version, outer.versions().nextAfter(version), misfit.getMessage()),
          misfit);
    }
  }

  /**
   * Throws {@link CodecException} if functions on JSON would take stored values to another Kotlin
   * value class. They see only its bits, so a {@code UByte} of 200 would become an {@code Int} of
   * -56.
   */
  public void requireSamePackings(SchemaEntry outer) {
    int first = Math.max(outer.versions().oldest(), codec.oldestReadAsJson());
    for (int earlier = first; build != null && earlier < version; earlier++) {
      SchemaEntry known = of(outer, earlier);
      for (EntryMerge.Pair pair : Guests.pairs(known, build)) {
        for (Line own : build.entry.at(pair.own())) {
          Set<String> before = Forms.packingsOf(known, pair.known(), own);
          Set<String> now = Forms.packingsOf(build.entry, pair.own(), own);
          if (!before.isEmpty() && !before.containsAll(now)) {
            throw EntryMerge.refusal(
                "The field '%s' has another Kotlin value class than in version %d. Its JSON has only"
                    + " the bits of that class, so Migration.json would change its value. Use"
                    + " Migration.of, which converts between the two classes",
                own.name(), earlier);
          }
        }
      }
    }
  }

  /** Values that were stored before their version had an entry may lack any field. */
  private static SchemaEntry withFixedDefaults(SchemaEntry entry) {
    return entry.with(
        entry.places().stream()
            .map(
                lines ->
                    lines.stream()
                        .map(line -> line.step() == Step.FIELD ? EntryMerge.asGuest(line) : line)
                        .toList())
            .toList());
  }

  /**
   * Has this build keep to its version's defaults. Returns what it must assume of missing fields.
   */
  public List<Assumption> keepDefaults(SchemaEntry outer) {
    return build == null ? List.of() : Guests.keepDefaults(of(outer, version), build);
  }

  /** Whether a value of this build's version can be shown before the entry has admitted it. */
  public static boolean readsWithoutEntry(VersionedCodec<?> codec, byte[] stored) {
    if (!(codec.plain instanceof JsonCodec<?> json)
        || codec.mark.versionOf(stored) != codec.range.newest()) {
      return true;
    }
    byte[] body = codec.mark.split(stored).body();
    return PayloadType.of(json).build.spellsAllOut(body) && json.writesAgain(body);
  }
}
