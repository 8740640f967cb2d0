package dev.leasehold.internal.api;

import dev.leasehold.internal.migrate.Users;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.value.TableNames;
import dev.leasehold.internal.version.OpenVersions;
import dev.leasehold.internal.version.Range;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionUse;
import dev.leasehold.internal.version.Versions;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the version at which a subject with nothing stored begins. The build before this one must
 * be able to read it, unless {@code migrate} has ended that build's time or there has been none.
 *
 * <ol>
 *   <li>It is the latest that the codec's other subjects write.
 *   <li>If there are none and the cluster is new, it is the newest.
 *   <li>Otherwise it is the oldest that the build can write.
 * </ol>
 */
final class FirstVersion {
  private FirstVersion() {}

  /** It reads from the cluster, and so must not run on the engine's thread. */
  static int of(VersionUse use, ToolAccess cluster) {
    Range range = use.codec.range;
    if (range.oldestWritten() == range.newest()) {
      return range.newest();
    }
    Optional<Integer> own = latest(range, cluster.open().writtenWith(use.codec));
    if (own.isPresent()) {
      return own.get();
    }
    Map<String, SchemaEntry> entries = cluster.entries();
    Stream<Integer> others =
        entries.values().stream()
            .map(SchemaEntry::versions)
            .filter(versions -> versions.lists(use.codec))
            .map(Versions::written);
    return latest(range, others)
        .orElseGet(
            () ->
                isNew(use.subject, entries.keySet(), cluster)
                    ? range.newest()
                    : range.oldestWritten());
  }

  private static Optional<Integer> latest(Range range, Stream<Integer> versions) {
    return versions.filter(range::writes).max(Integer::compare);
  }

  /**
   * A cluster is new while only the tables that this member has begun hold values. Tables and
   * commands are opened at the start. A topic is first used by any member at any time, so the
   * tables of all that still run count for it.
   */
  private static boolean isNew(Subject subject, Set<String> entries, ToolAccess cluster) {
    Set<Subject> begun = new HashSet<>(cluster.open().begun());
    if (subject.kind() == Subject.Kind.TOPIC) {
      begun.addAll(new Users(cluster, OpenVersions.BEGUN).companions());
    }
    return entries.stream()
        .filter(name -> !TableNames.isReserved(name))
        .map(Subject::table)
        .noneMatch(table -> !begun.contains(table) && cluster.holdsAny(table));
  }
}
