package dev.leasehold.internal.version;

import dev.leasehold.CodecException;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What the cluster knows of one {@link Subject}'s versions. It is a part of the subject's entry.
 *
 * @param written the version in which members store it
 * @param target the one that is about to be written. Builds that lack it no longer start
 * @param oldest nothing that is stored has an earlier one
 * @param newest nothing that is stored has a later one
 * @param changes how often this has changed, by which a later copy is told from an earlier one
 * @param layouts of the versions that have been written
 * @param entries the stored form of the full entry of each of those from version 1 on, if it is
 *     JSON. Release 0.12.0 records none, and drops them when it changes a subject's entry
 */
public record Versions(
    int written,
    int target,
    int oldest,
    int newest,
    long changes,
    Map<Integer, Layout> layouts,
    Map<Integer, String> entries) {
  private static final int EARLIER_LAYOUTS = 3;

  /** Those of a subject that no versioned codec has used. */
  public static final Versions NONE = new Versions(0, 0, 0, 0, 0, Map.of(), Map.of());

  public Versions aimingAt(int version) {
    return new Versions(written, version, oldest, newest, changes + 1, layouts, entries);
  }

  /** Returns them with the fields of some builds without versions, which may differ. */
  public Versions withUndeclared(Layout layout) {
    SortedMap<Integer, Layout> all = new TreeMap<>(layouts);
    all.merge(0, layout, Layout::or);
    return all.equals(layouts)
        ? this
        : new Versions(written, target, oldest, newest, changes + 1, all, entries);
  }

  /**
   * Returns them with a version's layout.
   *
   * @throws CodecException if that version has another
   */
  public Versions withLayout(int version, Layout layout) {
    Layout recorded = layouts.get(version);
    if (recorded == null) {
      return new Versions(
          written, target, oldest, newest, changes + 1, with(layouts, version, layout), entries);
    }
    String paths = layout.differenceFrom(recorded);
    if (paths != null) {
      throw refusal(
          "Its version %d differs from that of another build, in %s. Declare the change as a"
              + " migration to version %d",
          version, paths, nextAfter(version));
    }
    return this;
  }

  public Versions withEntry(int version, String entry) {
    return new Versions(
        written, target, oldest, newest, changes + 1, layouts, with(entries, version, entry));
  }

  private static <T> Map<Integer, T> with(Map<Integer, T> some, int version, T more) {
    SortedMap<Integer, T> all = new TreeMap<>(some);
    all.put(version, more);
    return all;
  }

  /** Returns them with what others say of a version's fields. */
  public Versions withFieldsOf(int version, Versions others) {
    Layout layout = others.layouts.get(version);
    String entry = others.entries.get(version);
    Versions listed = layout == null ? this : withLayout(version, layout);
    return entry == null ? listed : listed.withEntry(version, entry);
  }

  /** Whether a version has been written, so that its builds must agree from now on. */
  public boolean hasReached(int version) {
    return version <= newest || layouts.containsKey(version);
  }

  /** Whether a version with the number and the fields of a codec's newest has been written. */
  public boolean lists(VersionedCodec<?> codec) {
    Layout recorded = layouts.get(codec.range.newest());
    return recorded != null
        && !recorded.kinds().isEmpty()
        && recorded.differenceFrom(codec.layout) == null;
  }

  /** Returns the first version after one that has never been written. */
  public int nextAfter(int version) {
    return layouts.keySet().stream().reduce(version, Math::max) + 1;
  }

  public Versions switchedTo(int version) {
    Versions wider = alsoStoring(version);
    return new Versions(
        version, version, wider.oldest, wider.newest, wider.changes, layouts, entries);
  }

  /** Returns them once something may have been stored in a version. */
  public Versions alsoStoring(int version) {
    return new Versions(
        written,
        target,
        Math.min(oldest, version),
        Math.max(newest, version),
        changes + 1,
        layouts,
        entries);
  }

  /**
   * Returns them once all is in the written version. A later version keeps its fields, since
   * history may hold values of it, and so do the last few earlier ones, for a rollback.
   */
  public Versions sweptClean() {
    int first = written - EARLIER_LAYOUTS;
    return new Versions(
        written,
        written,
        written,
        written,
        changes + 1,
        new TreeMap<>(layouts).tailMap(first),
        new TreeMap<>(entries).tailMap(first));
  }

  /** Whether a version is written and no other is aimed at, but others may be stored. */
  public boolean isDirtyAt(int version) {
    return written == version && target == version && oldest != newest;
  }

  /** Throws {@link CodecException} if a build without declared versions must not start. */
  public void requireUndeclared(Subject subject) {
    require(subject, Range.NONE);
  }

  /** Throws {@link CodecException} if a build lacks a version that may be stored. */
  public void require(Subject subject, Range build) {
    int first = Math.min(oldest, target);
    // No event can be converted, and a rollback must not wait for the last to leave.
    int last = Math.max(subject.kind() == Subject.Kind.TOPIC ? written : newest, target);
    if (first < build.oldest()) {
      throw refusal(
          "It has dropped the migration from version %d, which stored %s may still need. Keep that"
              + " migration until %s says that no other version is left",
          first, subject.items(), subject.command(Math.max(build.oldest(), written)));
    } else if (last > build.newest()) {
      throw refusal(
          "It has %s, and stored %s may be of version %d. To roll back, first run %s while a build"
              + " with version %3$d is running",
          build, subject.items(), last, subject.command(build.newest()));
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The library does not depend on that annotation.
  private static CodecException refusal(String reason, Object... parts) {
    return new CodecException(reason.formatted(parts), null);
  }
}
