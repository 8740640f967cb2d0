package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.Versions;
import dev.leasehold.internal.watch.FoundState;
import dev.leasehold.internal.watch.Watcher;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.store.Key;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Follows one entry, on the engine's thread. It first gets this build into it, and from then on
 * learns what others change.
 */
abstract class EntryWatch implements Watcher {
  private static final Logger LOG = Logs.of(EntryWatch.class);

  /** Completes once the entry has admitted this build, or with the reason why it does not. */
  final CompletableFuture<Optional<String>> verdict;

  /** Until when opening the table waits for the verdict. */
  final long deadlineNanos;

  final Gate gate;
  private final Subject subject;
  private final Key key;
  private final TableCalls<byte[]> entries;
  private final EntryCopies copies;
  private volatile boolean writing;
  private volatile boolean outdated;

  /** Whether the entry was missing at the last read, and its copies have been asked for. */
  private boolean seeking;

  /** Whether the copies have been asked for a later entry, and have not given one. */
  private volatile boolean knowsNoLater;

  /** The version that was written at the last read, and the lease that this member held then. */
  private int writtenVersion;

  private @Nullable Lease lease;

  private long changes;

  /** Whether the entry has come from an old disk. That is no switch, and a copy may yet mend it. */
  boolean hasGoneBack;

  EntryWatch(Gate gate, Subject subject, CompletableFuture<Optional<String>> verdict) {
    this.gate = gate;
    this.subject = subject;
    this.verdict = verdict;
    key = new Key(SchemaEntry.TABLE, subject.entry());
    entries = OpenTables.entries(gate, gate.entrance.keys());
    copies = new EntryCopies(gate, entries, key.name());
    deadlineNanos = gate.clock.nanos() + gate.timeoutNanos;
  }

  /** Takes in the entry as it is stored. */
  abstract void learnt(SchemaEntry entry);

  /**
   * Returns the entry with what this build must add, or null to be asked again after a {@link
   * #reread}. Throws {@link CodecException} if the build does not fit.
   */
  abstract @Nullable SchemaEntry grown(SchemaEntry entry);

  /** Hears that the entry has been replaced by what {@link #grown} returned. */
  abstract void hasGrown();

  /** Begins to follow the entry. */
  final void start() {
    gate.watches.entries.add(this);
    if (!isCurrent()) {
      var unused = gate.entrance.keys().clusterLevel.whenCurrent().thenRun(this::reread);
    }
    tellEngine();
  }

  /** Whether the entry may get what release 0.12.0 does not know. */
  final boolean isCurrent() {
    return gate.entrance.keys().clusterLevel.has(Level.V0_13);
  }

  final void stop() {
    gate.watches.entries.remove(this);
    tellEngine();
  }

  /** Ends the use of a subject that has admitted this build, and was switched in its absence. */
  final void lose(CodecException reason) {
    MissedSwitch.lose(gate, subject, reason);
  }

  /** A migration has waited for this member only if it has had one lease since its last read. */
  private void noteSwitch(Versions versions) {
    int written = versions.written();
    hasGoneBack = versions.changes() < changes || (hasGoneBack && versions.changes() == changes);
    changes = versions.changes();
    Context context = gate.entrance.router().context;
    Lease now = context.joined() ? context.incarnation().lease() : null;
    Lease held = now != null && now.leftNanos(gate.clock) > 0 ? now : null;
    if (verdict.isDone()
        && !isRefused()
        && !hasGoneBack
        && written != writtenVersion
        && (held == null || !held.equals(lease))) {
      MissedSwitch.record(gate, subject, writtenVersion);
    }
    writtenVersion = written;
    lease = held;
  }

  private boolean isRefused() {
    return verdict.getNow(Optional.empty()).isPresent();
  }

  private void tellEngine() {
    gate.env.execute(() -> gate.entrance.watches().changed(this));
  }

  @Override
  public void found(FoundState state) {
    outdated = false;
    byte[] stored = state.value.bytes();
    if (stored == null) {
      seekCopy();
    } else {
      learn(stored);
    }
  }

  /** Only if there is no copy either is it a new table. */
  private void seekCopy() {
    if (seeking) {
      return;
    }
    seeking = true;
    var unused =
        copies
            .find()
            .thenCompose(this::restore)
            .whenComplete((exists, failure) -> gate.env.execute(() -> sought(exists)));
  }

  private CompletableFuture<Boolean> restore(Value copy) {
    byte[] entry = copy.bytes();
    return entry == null
        ? CompletableFuture.completedFuture(false)
        : gate.start(entries.putIfAbsent(key.name(), entry, null)).future.thenApply(unused -> true);
  }

  private void sought(@Nullable Boolean exists) {
    boolean isMissing = seeking;
    seeking = false;
    if (exists == null) {
      afterPause(this::reread);
    } else if (exists) {
      reread();
    } else if (isMissing) {
      learn(null);
    }
  }

  final void afterPause(Runnable task) {
    gate.entrance
        .router()
        .context
        .timers
        .set(Timer.of(unused -> task.run()), gate.clock.nanos() + Tuning.LONGEST_PAUSE_NANOS);
  }

  private void learn(byte @Nullable [] stored) {
    seeking = false;
    if (stored == null && subject.kind() == Subject.Kind.TABLE) {
      gate.entrance.keys().schemas.versions.noteBegun(subject);
    }
    try {
      SchemaEntry entry = SchemaEntry.of(stored);
      noteSwitch(entry.versions());
      learnt(entry);
      if (!isRefused() && !writing) {
        join(entry, stored);
      }
      if (stored != null) {
        copies.keep(stored);
      }
    } catch (CodecException e) {
      if (!verdict.complete(Optional.of(OpenTables.refusal(subject, e)))) {
        LOG.warn("This member cannot learn what has changed in {}", subject, e);
      }
    }
  }

  /** Of many members that start at once, one writes, and the others then find nothing to add. */
  private void join(SchemaEntry entry, byte @Nullable [] stored) {
    SchemaEntry grown = grown(entry);
    if (grown == null) {
      return;
    } else if (grown.equals(entry)) {
      verdict.complete(Optional.empty());
      return;
    }
    writing = true;
    if (stored != null && !knowsNoLater && copies.areKept()) {
      seekLater(stored);
      return;
    }
    var unused =
        gate.start(entries.compareAndSet(key.name(), stored, grown.toBytes(), null))
            .future
            .whenComplete((result, failure) -> written(failure == null && Puts.wasSet(result)));
  }

  /**
   * An entry from an old disk would admit what the later one refuses, and once it had lines of its
   * own nothing could tell which is later.
   */
  private void seekLater(byte[] stored) {
    var unused =
        copies
            .mend(stored)
            .whenComplete((wasLater, failure) -> gate.env.execute(() -> soughtLater(wasLater)));
  }

  /** Copies that are out of reach stop a deploy only where the entry can be from an old disk. */
  private void soughtLater(@Nullable Boolean wasLater) {
    Context context = gate.entrance.router().context;
    if (wasLater == null
        && !verdict.isDone()
        && (!context.joined() || context.incarnation().lease().mayFollowRepair())) {
      writing = false;
      afterPause(this::reread);
    } else {
      knowsNoLater = wasLater == null || !wasLater;
      written(false);
    }
  }

  private void written(boolean applied) {
    if (applied) {
      hasGrown();
    }
    writing = false;
    reread();
  }

  final void reread() {
    outdated = true;
    tellEngine();
  }

  @Override
  public Key key() {
    return key;
  }

  @Override
  public boolean isClosed() {
    return isRefused() || !gate.isOpen();
  }

  @Override
  public boolean wantsState() {
    return !isClosed();
  }

  @Override
  public boolean wantsReread() {
    return outdated;
  }

  @Override
  public void lostTrack() {}
}
