package dev.leasehold.internal.migrate;

import dev.leasehold.CodecException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.migrate.ClusterAccess.Item;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionMark;
import dev.leasehold.internal.version.Versions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes a subject to one version, up or down. Each step leaves a state in which the game is right,
 * and from which the same order goes on.
 *
 * <ol>
 *   <li>It waits until some member has the version, none lacks it, and all agree on its fields.
 *   <li>It names the version as the entry's target, so that no build which lacks it starts, and
 *       asks again. A member says what it uses before it reads the entry, so none slips between.
 *   <li>It makes the target the written version, records its fields in the same step, and waits
 *       until every member says that it is.
 *   <li>It sweeps until a pass finds nothing. That pass must begin after the writes that were under
 *       way at the switch have ended.
 *   <li>It records that no other version is stored, which admits builds that have dropped one.
 * </ol>
 */
public final class Migrator {
  private static final long ASK_AGAIN_MILLIS = 200;

  /** A timer may run, or be set again, between its reading and its conversion. */
  private static final int MOST_IDLE_PASSES = 5;

  /**
   * What to do.
   *
   * @param isOneWay the operator knows that a migration has no function down
   * @param saver makes items durable that are about to lose a part. If null, those stay as they are
   * @param settling for how long a write may be under way once it has its bytes
   * @param waits false to throw {@link IllegalStateException} if a member lacks the version
   */
  public record Order(
      int version,
      boolean isDryRun,
      boolean isOneWay,
      @Nullable BiConsumer<Subject, List<Item>> saver,
      Duration settling,
      boolean waits,
      Consumer<String> progress) {}

  /**
   * What has become of one subject.
   *
   * @param last the last pass
   * @param isComplete whether no other version is stored
   */
  public record Outcome(Subject subject, long converted, Tally last, boolean isComplete) {}

  private final ClusterAccess cluster;
  private final Subject subject;
  private final Order order;
  private final int version;

  /** How things stood when the order was given. */
  private final Versions before;

  private final Users users;

  private String lastReason = "";

  /** From when on no write of another version is under way. */
  private long settledNanos;

  /** The entry's count of changes when that wait began. */
  private long settledChanges;

  private Migrator(ClusterAccess cluster, Subject subject, Order order) {
    this.cluster = cluster;
    this.subject = subject;
    this.order = order;
    version = order.version;
    before = cluster.versionsOf(subject);
    users = new Users(cluster, subject);
  }

  /** Migrates a subject. A table takes along the topics and timers that have its codec. */
  public static List<Outcome> run(ClusterAccess cluster, Subject subject, Order order) {
    if (order.version < 0 || order.version > VersionMark.MOST) {
      throw new IllegalArgumentException("A version is from 0 to " + VersionMark.MOST);
    }
    List<Migrator> all = new ArrayList<>(List.of(new Migrator(cluster, subject, order)));
    if (subject.kind() == Subject.Kind.TABLE) {
      all.get(0).users.companions().forEach(each -> all.add(new Migrator(cluster, each, order)));
    }
    all.forEach(Migrator::requireSoundOrder);
    if (subject.kind() == Subject.Kind.TABLE) {
      nameUnused(cluster, order);
    }
    if (order.isDryRun) {
      return all.stream().map(Migrator::tryOut).toList();
    }
    // Another run, with another version, must not take this one's writes for ended.
    all.forEach(each -> cluster.open().noteTool(each.subject, each, order.version));
    try {
      all.forEach(Migrator::switchVersion);
      all.forEach(Migrator::awaitWriters);
      return all.stream().map(Migrator::sweep).toList();
    } finally {
      all.forEach(each -> cluster.open().forget(each.subject, each));
    }
  }

  /** Only a member that uses a topic or a command's timers can say whose codec they have. */
  private static void nameUnused(ClusterAccess cluster, Order order) {
    for (Subject each : cluster.versionedPayloads()) {
      Versions versions = cluster.versionsOf(each);
      if ((versions.oldest() != order.version || versions.newest() != order.version)
          && !new Users(cluster, each).haveDeclaring()) {
        order.progress.accept(
            ("Passing over %s, which no running member uses with versions. If this table's"
                    + " class is stored there, run %s once one does.")
                .formatted(each, each.command(order.version)));
      }
    }
  }

  private void requireSoundOrder() {
    if (users.converters(version).isEmpty() && (before.written() != version || hasOtherVersion())) {
      throw noMemberHas(subject, version);
    }
    requireWayBack(users);
  }

  private void requireWayBack(Users asked) {
    if (isOneWay(asked) && !order.isOneWay && !order.isDryRun) {
      throw new IllegalArgumentException(
          "Nothing was changed. A migration has no function down, so nothing checks that its"
              + " function up keeps all that a value holds, and there is no rollback. Add one. Or"
              + " take a backup and give --one-way: what the function leaves out is then lost");
    }
  }

  private boolean isOneWay(Users asked) {
    return version > before.oldest() && asked.lackWayBack(version, before.oldest());
  }

  private boolean hasOtherVersion() {
    AtomicBoolean found = new AtomicBoolean();
    cluster.read(
        subject,
        page -> {
          found.set(page.stream().anyMatch(this::isOfOtherVersion));
          return !found.get();
        });
    return found.get();
  }

  private boolean isOfOtherVersion(Item item) {
    try {
      return VersionMark.versionOfAny(item.bytes()) != version;
    } catch (CodecException brokenMark) {
      return true;
    }
  }

  private Outcome tryOut() {
    if (before.written() != version) {
      obstacleIn(users)
          .ifPresent(why -> order.progress.accept("It would wait, since " + why + "."));
    }
    if (isOneWay(users)) {
      order.progress.accept("A migration has no function down, so a loss would go unnoticed.");
    }
    Converters back =
        version > before.written() && !isOneWay(users)
            ? new Converters(cluster, subject, before.written())
            : null;
    return new Outcome(subject, 0, new Sweep(cluster, subject, order, back).pass(), false);
  }

  private void switchVersion() {
    while (cluster.versionsOf(subject).written() != version) {
      awaitNo(
          asked -> {
            requireWayBack(asked);
            Optional<String> obstacle = obstacleIn(asked);
            if (obstacle.isPresent() && !order.waits && !asked.haveSilent()) {
              throw new IllegalStateException(
                  "Version %d cannot be written yet, since %s".formatted(version, obstacle.get()));
            }
            return obstacle;
          });
      long aimed = cluster.change(subject, now -> now.aimingAt(version)).changes();
      Users asked = new Users(cluster, subject);
      Agreement agreed = Agreement.among(asked, cluster, subject, version);
      boolean mayGo = agreed.obstacle().isEmpty() && (order.isOneWay || !isOneWay(asked));
      cluster.change(
          subject,
          now -> {
            if (now.changes() != aimed) {
              return now;
            }
            return mayGo
                ? now.withFieldsOf(version, agreed.fields()).switchedTo(version)
                : now.aimingAt(now.written());
          });
    }
    // An earlier run may have died between its aim and its switch.
    cluster.change(
        subject,
        now -> now.written() == version && now.target() != version ? now.aimingAt(version) : now);
  }

  private Optional<String> obstacleIn(Users asked) {
    return Agreement.among(asked, cluster, subject, version).obstacle();
  }

  private void awaitNo(Function<Users, Optional<String>> obstacle) {
    for (int tries = 0; ; tries++) {
      Optional<String> reason = obstacle.apply(new Users(cluster, subject));
      if (reason.isEmpty()) {
        return;
      } else if (tries > 0 && !reason.get().equals(lastReason)) {
        lastReason = reason.get();
        order.progress.accept("Waiting, since " + lastReason + ".");
      }
      Patience.pause(ASK_AGAIN_MILLIS);
    }
  }

  private void awaitWriters() {
    awaitNo(
        asked -> {
          requireWritten(cluster.versionsOf(subject), subject, version);
          return asked.stillWritingOtherThan(version);
        });
    order.progress.accept("Every member writes version %d for %s.".formatted(version, subject));
    Versions now = cluster.versionsOf(subject);
    boolean wasClean = now.oldest() == version && now.newest() == version;
    settledChanges = now.changes();
    settledNanos = Clock.SYSTEM.nanos() + (wasClean ? 0 : order.settling.toNanos());
  }

  private Outcome sweep() {
    Sweep sweep = new Sweep(cluster, subject, order, null);
    try {
      Outcome outcome = null;
      while (outcome == null) {
        outcome = sweepAndRecord(sweep);
      }
      return outcome;
    } finally {
      // A run that has overtaken this one during a pause has not waited for its writes.
      if (sweep.mayHaveWritten()) {
        cluster.change(subject, now -> now.written() == version ? now : now.alsoStoring(version));
      }
    }
  }

  /** Returns null if the entry has changed meanwhile, as when it has been told of late writes. */
  private @Nullable Outcome sweepAndRecord(Sweep sweep) {
    Tally pass;
    int idlePasses = 0;
    boolean isLast;
    do {
      boolean hasSettled = Clock.SYSTEM.nanos() - settledNanos >= 0;
      long earlier = sweep.converted();
      pass = sweep.pass();
      idlePasses = sweep.converted() > earlier ? 0 : idlePasses + 1;
      isLast = hasSettled && (pass.convertible() == 0 || idlePasses >= MOST_IDLE_PASSES);
      if (!isLast && idlePasses > 0) {
        long leftMillis = TimeUnit.NANOSECONDS.toMillis(settledNanos - Clock.SYSTEM.nanos());
        Patience.pause(Math.max(leftMillis + 1, ASK_AGAIN_MILLIS));
      }
    } while (!isLast);
    boolean isComplete =
        pass.failing() == 0 && pass.byVersion().keySet().stream().allMatch(each -> each == version);
    if (isComplete) {
      Versions after =
          cluster.change(
              subject,
              now ->
                  now.isDirtyAt(version) && now.changes() == settledChanges
                      ? now.sweptClean()
                      : now);
      requireWritten(after, subject, version);
      if (after.isDirtyAt(version)) {
        awaitWriters();
        return null;
      }
    }
    return new Outcome(subject, sweep.converted(), pass, isComplete);
  }

  static void requireWritten(Versions versions, Subject subject, int version) {
    if (versions.written() != version) {
      throw new IllegalStateException(
          "Another command has switched %s to version %d".formatted(subject, versions.written()));
    }
  }

  static NotAppliedException noMemberHas(Subject subject, int version) {
    return new NotAppliedException(
        "No running member that uses %s has a migration to version %d. Start a build that has it"
            .formatted(subject, version));
  }
}
