package dev.leasehold.internal.version;

import dev.leasehold.CodecException;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster knows of one {@link Subject}'s versions. It is a part of the subject's entry.
 *
 * @param written the version in which members store it
 * @param target the one that is about to be written. Builds that lack it no longer start
 * @param oldest nothing that is stored has an earlier one
 * @param newest nothing that is stored has a later one
 * @param changes how often this has changed, by which a later copy is told from an earlier one
 * @param layouts of the versions that have been written
 */
public record Versions(
    int written, int target, int oldest, int newest, long changes, Map<Integer, Layout> layouts) {
  private static final int EARLIER_LAYOUTS = 3;

  /** Those of a subject that no versioned codec has used. */
  public static final Versions NONE = new Versions(0, 0, 0, 0, 0, Map.of());

  /** Returns those of a subject of which nothing is stored, for a build that begins it. */
  public Versions begunBy(VersionedCodec<?> codec) {
    int version = codec.range.newest();
    return switchedTo(version, codec.layout).sweptClean();
  }

  public Versions aimingAt(int version) {
    return new Versions(written, version, oldest, newest, changes + 1, layouts);
  }

  /** Returns them with the fields of some builds without versions, which may differ. */
  public Versions withUndeclared(Layout layout) {
    SortedMap<Integer, Layout> all = new TreeMap<>(layouts);
    all.merge(0, layout, Layout::or);
    return all.equals(layouts)
        ? this
        : new Versions(written, target, oldest, newest, changes + 1, all);
  }

  /** Takes the version's layout if any running build has that as its newest. */
  public Versions switchedTo(int version, @Nullable Layout layout) {
    SortedMap<Integer, Layout> all = new TreeMap<>(layouts);
    if (layout != null) {
      all.putIfAbsent(version, layout);
    }
    return new Versions(
        version,
        version,
        Math.min(oldest, version),
        Math.max(newest, version),
        changes + 1,
        Collections.unmodifiableSortedMap(all));
  }

  /**
   * Returns them once all is in the written version. A later version keeps its layout, since
   * history may hold values of it, and so do the last few earlier ones, for a rollback.
   */
  public Versions sweptClean() {
    SortedMap<Integer, Layout> kept = new TreeMap<>(layouts).tailMap(written - EARLIER_LAYOUTS);
    return new Versions(written, written, written, written, changes + 1, kept);
  }

  /** Whether a version is written and no other is aimed at, but others may be stored. */
  public boolean isDirtyAt(int version) {
    return written == version && target == version && oldest != newest;
  }

  /** Throws {@link CodecException} if a build without declared versions must not start. */
  public void requireUndeclared(Subject subject) {
    require(subject, Range.NONE, null);
  }

  /** Throws {@link CodecException} if a build with this codec must not start. */
  public void require(Subject subject, VersionedCodec<?> codec) {
    require(subject, codec.range, codec.layout);
  }

  private void require(Subject subject, Range build, @Nullable Layout layout) {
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
    Layout recorded = layouts.get(build.newest());
    String paths = layout == null || recorded == null ? null : layout.differenceFrom(recorded);
    if (paths != null) {
      throw refusal(
          "Its version %d differs from the one that has been stored, in %s. Declare the change as a"
              + " migration to version %d",
          build.newest(), paths, Collections.max(layouts.keySet()) + 1);
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The library does not depend on that annotation.
  private static CodecException refusal(String reason, Object... parts) {
    return new CodecException(reason.formatted(parts), null);
  }
}
