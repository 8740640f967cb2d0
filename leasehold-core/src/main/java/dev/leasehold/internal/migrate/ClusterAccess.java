package dev.leasehold.internal.migrate;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.call.TrialCall;
import dev.leasehold.internal.peer.TrialMessage;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.version.OpenVersions;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.Versions;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What a migration needs of one member, beyond the public API. Any thread may call it. */
public interface ClusterAccess {
  /**
   * One value, timer or event.
   *
   * @param name a value's key, or what names the timer or the event
   * @param bytes without a time to live
   * @param rewrite replaces the bytes unless they have changed or the last {@link #confirm} has
   *     lapsed, and gives whether it did. Null for an event
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Item(
      String name,
      byte[] bytes,
      @Nullable Instant expires,
      @Nullable Function<byte[], CompletableFuture<Boolean>> rewrite) {}

  /** Asks one member, or all others if that is null. */
  TrialCall.Answers ask(
      @Nullable Address member, Subject subject, LongFunction<TrialMessage> question);

  /** Returns what this member tells others that it uses. */
  OpenVersions open();

  /** Returns the topics and timers that a build with versions has ever used. */
  List<Subject> versionedPayloads();

  /** Whether no process of release 0.12.0 runs. */
  boolean isCurrent();

  SchemaEntry entryOf(Subject subject);

  default Versions versionsOf(Subject subject) {
    return entryOf(subject).versions();
  }

  /**
   * Returns a subject's versions. If that version is written, items can be rewritten for as long as
   * this member keeps its present lease. Until then any other migration waits for it.
   */
  Versions confirm(Subject subject, int version);

  /** Changes a subject's versions in one step, and returns them. The function may run again. */
  Versions change(Subject subject, UnaryOperator<Versions> change);

  /** Passes on pages of a subject's items, for as long as the taker returns true. */
  void read(Subject subject, Predicate<List<Item>> taker);
}
