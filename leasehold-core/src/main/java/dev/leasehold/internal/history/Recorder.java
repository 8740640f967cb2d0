package dev.leasehold.internal.history;

import dev.leasehold.History;
import dev.leasehold.History.ArgumentStatus;
import dev.leasehold.Limits;
import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters.Counter;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.peer.Cause;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.schema.Legend;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistoryRecord.Partner;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the records, changes and events of the writes that run in this member, and attaches them to
 * their commits.
 */
public final class Recorder {
  /**
   * The transaction by which an import writes. Its keys share only a commit, and are no partners.
   */
  public static final String IMPORT = "leasehold.import";

  private static final byte[] NO_CHANGE = {};

  private final Context context;
  private WeakReference<@Nullable Shortened> lastShortened = new WeakReference<>(null);
  private final KeptTables histories;
  private final KeptTables feeds;

  public Recorder(Context context) {
    this.context = context;
    histories = KeptTables.ofHistory(context);
    feeds = KeptTables.ofChanges(context);
  }

  /**
   * Hears that a key is about to be loaded or written, which is in time to ask about a new table.
   */
  public void expect(Key key) {
    histories.askOnce(key);
    feeds.askOnce(key);
  }

  /** Returns whether a write that has just run must be given to {@link #record} for this key. */
  public boolean wants(OpenRecords open) {
    open.lacksOne |= !open.erases && !histories.isKept(open.key);
    open.lacksChange |= !feeds.isKept(open.key);
    return !open.lacksOne || !open.lacksChange;
  }

  /**
   * Returns the time of a key's record, given the expiry of the value before it. That is now,
   * unless the value's time has run out since the write's function began. That has then seen the
   * value, and a later time would show the key as absent in between.
   *
   * @param foundAlive whether its function, in another process, is known to have seen the value
   */
  public long timeOf(long expiresMillis, long beganNanos, boolean foundAlive) {
    Clock clock = context.env.clock();
    long nowMillis = clock.historyMillis();
    if (expiresMillis >= nowMillis) {
      return nowMillis;
    }
    long ranMillis = (clock.nanos() - beganNanos) / Timing.MILLISECOND_NANOS + 1;
    return foundAlive || expiresMillis >= clock.expiryMillis() - ranMillis
        ? expiresMillis
        : nowMillis;
  }

  /**
   * Records what a write did to one of its keys, and returns about how many bytes that took.
   *
   * @param all those of all its keys, in its caller's order
   */
  public long record(
      OpenRecords open,
      List<OpenRecords> all,
      Cause cause,
      Receipt receipt,
      boolean ranTimer,
      List<Intent> intents,
      Value before,
      Value after,
      long timeMillis) {
    if (receipt.effect() != Receipt.Outcome.APPLIED || cause.kind() == History.Kind.EXPIRE) {
      // A write that is refused still removes a value that is due.
      boolean expired = before.bytes() != null && after.bytes() == null;
      return expired
          ? add(open, Cause.EXPIRE, null, List.of(), false, before, after, timeMillis)
          : 0;
    } else if (cause.kind() == History.Kind.ERASE) {
      return add(open, cause, receipt.id(), List.of(), false, Value.ABSENT, after, timeMillis);
    }
    boolean usedTimers = ranTimer || usesTimers(intents, all.indexOf(open));
    List<Partner> partners =
        cause.procedure().name().equals(IMPORT) ? List.of() : partners(open, all);
    return add(open, cause, receipt.id(), partners, usedTimers, before, after, timeMillis);
  }

  /** As {@link #record}, for the end of a timer that has left the key with this value. */
  public long recordTimersEnd(
      OpenRecords open, Cause cause, RequestId request, Value value, long timeMillis) {
    return add(open, cause, request, List.of(), true, value, value, timeMillis);
  }

  /** Whether a write sends a command from one of its keys, or sets or cancels a timer of it. */
  private static boolean usesTimers(List<Intent> intents, int cell) {
    for (Intent intent : intents) {
      if (intent.cell() == cell && !(intent instanceof Intent.Emit)) {
        return true;
      }
    }
    return false;
  }

  private static List<Partner> partners(OpenRecords open, List<OpenRecords> all) {
    List<Partner> partners = new ArrayList<>(all.size() - 1);
    for (OpenRecords other : all) {
      if (other != open) {
        partners.add(new Partner(other.key, other.version, other.life));
      }
    }
    return partners;
  }

  private long add(
      OpenRecords open,
      Cause cause,
      @Nullable RequestId request,
      List<Partner> partners,
      boolean usedTimers,
      Value before,
      Value after,
      long timeMillis) {
    long bytes = 0;
    if (!open.lacksChange) {
      open.changes = open.changes != null ? open.changes : new ChangeBody(after.size());
      String procedure = cause.procedure().name();
      bytes +=
          open.changes.add(timeMillis, cause.kind(), request, procedure, partners, before, after);
    }
    if (open.lacksOne) {
      return bytes;
    }
    History.Id id = new History.Id(open.version, open.records.size());
    // Each key's record has the argument, and all must fit into one message.
    int room = Limits.MAX_VALUE_BYTES / (partners.size() + 1);
    Value argument =
        cause.argument().size() <= room ? cause.argument() : shortened(cause.argument());
    boolean fits = argument.size() <= room;
    boolean withoutTimers = !usedTimers && cause.kind() == History.Kind.PROCEDURE;
    boolean whole = WholeValues.isDue(id, before.size(), withoutTimers);
    HistoryRecord record =
        new HistoryRecord(
            id,
            timeMillis,
            cause.kind(),
            request,
            cause.procedure().name(),
            cause.procedure().version(),
            fits ? ArgumentStatus.KEPT : ArgumentStatus.TOO_LARGE,
            fits ? argument.bytes() : null,
            partners,
            withoutTimers
                ? Undo.withoutTimers(before.bytes(), after.bytes(), whole)
                : Undo.of(before.bytes(), after.bytes(), whole));
    open.add(record);
    return bytes + record.bytes();
  }

  /** A transaction's keys are recorded one after another, and share the work. */
  @SuppressWarnings("ReferenceEquality")
  private Value shortened(Value argument) {
    Shortened last = lastShortened.get();
    if (last == null || last.whole != argument) {
      last = new Shortened(argument, Legend.shorten(argument));
      lastShortened = new WeakReference<>(last);
    }
    return last.lean;
  }

  private record Shortened(Value whole, Value lean) {}

  /** Adds an event of a write that has been applied. */
  public void emit(OpenRecords open, RequestId request, String topic, byte[] event) {
    open.events = open.events != null ? open.events : new OpenEvents(open.key);
    open.events.add(topic, context.env.clock().historyMillis(), request, event);
  }

  /**
   * Returns a key's part of a commit with its events. It gets records, and changes, if there is one
   * for each of its writes.
   */
  public Commit.Write seal(OpenRecords open, Commit.Write write) {
    Invariant.check(open.version == write.row().version(), "a record has its commit's version");
    Commit.Write sealed = open.events == null ? write : open.events.attachTo(write);
    if (wants(open)) {
      if (!open.lacksOne) {
        sealed = sealed.with(new Attachment.Records(open.records));
        histories.askIfDue(open.key);
      }
      if (!open.lacksChange) {
        String feed = Feeds.changesOf(open.key.table());
        sealed =
            sealed.with(
                open.changes == null
                    ? new Attachment.Published(feed, 0, NO_CHANGE)
                    : open.changes.publishIn(feed));
        feeds.askIfDue(open.key);
      }
    }
    open.advance();
    return sealed;
  }

  /** Hears the store's verdict on a commit. It does not say whether records were what it lacked. */
  public void answered(Commit commit, boolean landed) {
    for (int i = 0; i < commit.writes().size(); i++) {
      Commit.Write write = commit.writes().get(i);
      if (landed) {
        count(write.attachments());
        continue;
      }
      if (write.records() == null) {
        histories.ask(write.key());
      }
      if (write.publishedIn(Feeds.changesOf(write.key().table())) == null) {
        feeds.ask(write.key());
      }
    }
  }

  private void count(List<Attachment> attachments) {
    for (int i = 0; i < attachments.size(); i++) {
      if (attachments.get(i) instanceof Attachment.Records attached) {
        context.counters.add(Counter.HISTORY_RECORDS, attached.records().size());
        context.counters.add(Counter.HISTORY_BYTES, attached.bytes());
      } else if (attachments.get(i) instanceof Attachment.Published published) {
        context.counters.add(Counter.FEED_BYTES, published.body().length);
      }
    }
  }
}
