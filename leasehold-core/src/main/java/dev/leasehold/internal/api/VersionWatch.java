package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.migrate.Users;
import dev.leasehold.internal.schema.CodecKinds;
import dev.leasehold.internal.schema.LingeringFields;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.schema.StoredFields;
import dev.leasehold.internal.schema.ValueCheck;
import dev.leasehold.internal.schema.VersionEntries;
import dev.leasehold.internal.version.OpenVersions;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionUse;
import dev.leasehold.internal.version.Versions;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Holds a versioned codec to its subject's entry, and follows the switches. A subject of which
 * nothing is stored begins at its {@link FirstVersion}.
 */
final class VersionWatch extends EntryWatch {
  private static final Logger LOG = Logs.of(VersionWatch.class);

  /** What is known of whether the subject can begin anew. */
  private enum Survey {
    DUE,
    UNDER_WAY,
    UNUSED,
    IN_USE
  }

  private final VersionUse use;
  private final boolean isTable;
  private final VersionEntries build;
  private volatile Survey survey = Survey.DUE;

  /** What the last survey has chosen, if it has found the subject unused. */
  private volatile int firstVersion;

  VersionWatch(Gate gate, VersionUse use) {
    super(gate, use.subject, use.verdict);
    this.use = use;
    build = new VersionEntries(use.subject, use.codec, this::isCurrent);
    isTable = use.subject.kind() == Subject.Kind.TABLE;
    OpenVersions open = gate.entrance.keys().schemas.versions;
    var unused =
        verdict.thenAccept(
            refusal ->
                refusal.ifPresentOrElse(reason -> stop(), () -> open.afterEachJoin(this::reread)));
  }

  @Override
  void learnt(SchemaEntry entry) {
    if (verdict.isDone() && !hasGoneBack && !stillFits(entry)) {
      return;
    } else if (build.isMissingIn(entry.versions())
        && !Objects.equals(use.written(), entry.versions().written())) {
      use.forget();
      return;
    }
    if (isTable) {
      use.codec.learn(new LingeringFields(entry), build.keepDefaults(entry));
    }
    ValueCheck check = new ValueCheck(CodecKinds.admitting(entry, List.of(use.codec.kind())));
    use.learn(
        entry.versions(),
        bytes -> check.require(use.subject.name(), bytes),
        bytes -> new StoredFields(entry, bytes).withoutRetired());
  }

  /** A switch passes over a member that has no lease at the time. */
  private boolean stillFits(SchemaEntry entry) {
    try {
      if (!use.codec.range.reads(entry.versions().written())) {
        entry.versions().require(use.subject, use.codec.range);
      }
      var unused = build.joined(entry);
    } catch (CodecException e) {
      use.lose(OpenTables.refusal(use.subject, e));
      lose(e);
    }
    return use.refusal() == null;
  }

  @Override
  @Nullable SchemaEntry grown(SchemaEntry entry) {
    if (verdict.isDone()) {
      return use.refusal() == null ? build.joined(entry) : entry;
    }
    String kind = use.codec.kind();
    boolean hasKind = !CodecKinds.of(entry).isEmpty();
    if (isTable) {
      CodecKinds.require(entry, use.subject.name(), kind);
    }
    SchemaEntry known = hasKind ? entry : CodecKinds.admitting(entry, List.of(kind));
    Versions versions = entry.versions();
    // Most commands never have a timer, and nobody should have to migrate what is empty.
    boolean mayBegin =
        (!hasKind && versions.equals(Versions.NONE))
            || (versions.oldest() < use.codec.range.oldest()
                && versions.newest() <= use.codec.range.newest());
    if (mayBegin && survey != Survey.IN_USE) {
      return begun(known);
    }
    versions.require(use.subject, use.codec.range);
    build.requireSamePackings(entry);
    build.requireEarlierClassesFit(entry);
    if (!isTable && versions.written() == 0 && survey == Survey.DUE) {
      // Builds without versions may have come or changed since the entry began.
      survey = Survey.IN_USE;
      Daemons.of("leasehold-versions", this::resurvey).start();
    }
    return build.joined(known);
  }

  private void resurvey() {
    try {
      var unused = askUsers(new ToolAccess(List.of(gate)));
    } catch (RuntimeException e) {
      LOG.debug("This member could not ask who uses {}", use.subject, e);
    }
  }

  /** The entry gets the fields of version 0 from them, for the check of a function down. */
  private Users askUsers(ToolAccess cluster) {
    Users users = new Users(cluster, use.subject);
    users
        .undeclaredLayout(use.codec)
        .ifPresent(layout -> cluster.change(use.subject, now -> now.withUndeclared(layout)));
    return users;
  }

  private @Nullable SchemaEntry begun(SchemaEntry entry) {
    if (survey == Survey.UNUSED) {
      survey = Survey.DUE;
      if (firstVersion == 0) {
        return entry;
      }
      SchemaEntry listed = firstVersion == use.codec.range.newest() ? build.offered(entry) : entry;
      return listed.with(listed.versions().switchedTo(firstVersion).sweptClean());
    } else if (survey == Survey.DUE) {
      survey = Survey.UNDER_WAY;
      Daemons.of("leasehold-versions", this::survey).start();
    }
    return null;
  }

  private void survey() {
    Survey found = Survey.DUE;
    try {
      ToolAccess cluster = new ToolAccess(List.of(gate));
      Users users = askUsers(cluster);
      if (!users.haveSilent() && cluster.holdsAny(use.subject)) {
        found = Survey.IN_USE;
      } else if (!users.haveSilent()) {
        firstVersion = FirstVersion.of(use, cluster);
        boolean isLacked = users.obstacleTo(firstVersion, use.codec.kind()).isPresent();
        found = isLacked ? Survey.IN_USE : Survey.UNUSED;
      }
    } catch (RuntimeException e) {
      if (gate.isOpen()) {
        LOG.warn("This member cannot tell yet whether {} is in use", use.subject, e);
      }
    } finally {
      survey = found;
      boolean isKnown = found != Survey.DUE;
      gate.env.execute(isKnown ? this::reread : () -> afterPause(this::reread));
    }
  }

  /** The next read shows it. Until then this member would not know which version to write. */
  @Override
  void hasGrown() {}
}
