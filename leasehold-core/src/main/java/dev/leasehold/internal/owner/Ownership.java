package dev.leasehold.internal.owner;

import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.lease.Directory;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes keys (a grant from the directory, then a claim at the store) and gives them up. */
final class Ownership {
  /** How long a key that nobody is waiting for is still pursued. It outlasts a recall. */
  private static final long ABANDON_NANOS = 10_000 * Timing.MILLISECOND_NANOS;

  final Departures departures;

  private final Context context;
  private final Entries entries;
  private final Agenda agenda;
  private final Jobs jobs;

  Ownership(Context context, Entries entries, Agenda agenda, Jobs jobs) {
    this.context = context;
    this.entries = entries;
    this.agenda = agenda;
    this.jobs = jobs;
    departures = new Departures(context);
  }

  /** Starts to take a key that has no entry. With a silent owner, it waits at the directory. */
  Work take(Key key, long replacing, @Nullable Member silentOwner) {
    Entry entry = new Entry(context.incarnation().lease());
    entries.add(key, entry);
    Work work = agenda.open(key, entry);
    work.silentOwner = silentOwner;
    acquire(work, new Directory.Terms(replacing, 0, silentOwner == null ? 0 : silentOwner.id()));
    return work;
  }

  void offered(PeerMessage.Offer offer) {
    Entry entry = entries.get(offer.key());
    if (entry == null) {
      entry = take(offer.key(), offer.epoch(), null).entry;
    } else if (entry.epoch == 0) {
      Work work = agenda.open(offer.key(), entry);
      work.silentOwner = null;
      acquire(work, new Directory.Terms(offer.epoch(), 0, 0));
    } else {
      return;
    }
    entry.traffic = new Traffic(offer.recentCalls(), context.now());
  }

  private void acquire(Work work, Directory.Terms terms) {
    context.count(Counters.Counter.LOOKUPS);
    work.entry.epoch = 0;
    await(
        work,
        context
            .incarnation()
            .directory()
            .acquire(work.key, terms, placement -> placed(work, placement)));
  }

  private void placed(Work work, Directory.Placement placement) {
    work.taking = null;
    work.silentOwner = null;
    if (placement.granted()) {
      work.entry.epoch = placement.epoch();
      context.count(Counters.Counter.CLAIMS);
      await(
          work, context.store().claim(work.key, placement.epoch(), claim -> claimed(work, claim)));
    } else {
      drop(work.key, work.entry, placement.owner(), true);
    }
  }

  private void claimed(Work work, Store.Claim claim) {
    if (work.dropped) {
      return;
    }
    work.taking = null;
    Row row = claim.row();
    if (row == null) {
      acquire(work, new Directory.Terms(0, claim.epoch(), 0));
      return;
    }
    if (row.ledger().length == 0) {
      row = new Row(row.version(), 0, Ledger.blank(claim.horizonMillis()), row.value());
    }
    work.entry.lastWrite = context.nextNumber();
    entries.load(work.key, work.entry, row);
    agenda.wake(work);
  }

  private void await(Work work, Call call) {
    if (work.taking != null) {
      work.taking.cancel();
    }
    work.taking = call;
    work.takingSinceNanos = context.now();
  }

  /** Reloads a key under a fresh epoch, which shuts out any commit that is still on its way. */
  void fence(Work work) {
    departures.note(work.key, work.entry.epoch, Reason.FENCED, 0);
    drop(work.key, work.entry, context.self(), false);
    take(work.key, 0, null).entry.traffic = work.entry.traffic;
  }

  /** Stops serving a key, and lets another member acquire it in place of this epoch. */
  void handOver(Work work, Member heir, Reason reason) {
    Entry entry = work.entry;
    departures.note(work.key, entry.epoch, reason, heir.id());
    entries.remove(work.key, entry);
    // The offer goes first, so that the heir is taking the key by the time its calls come back.
    context.send(
        heir.address(),
        new PeerMessage.Offer(
            work.key, entry.epoch, entry.traffic == null ? 0 : entry.traffic.recentCalls()));
    turnAway(work.key, entry, heir, false);
    context.count(Counters.Counter.MOVES);
  }

  /** Stops serving a key, and frees it. */
  void release(Key key, Entry entry, Reason reason) {
    departures.note(key, entry.epoch, reason, 0);
    drop(key, entry, null, false);
    if (entry.epoch != 0) {
      context.incarnation().directory().release(key, entry.epoch);
    }
  }

  /** The epoch may be one whose grant never arrived, so an older one and any acquire go first. */
  void recalled(Key key, long epoch, Reason reason) {
    Entry entry = entries.get(key);
    if (entry != null && entry.epoch > epoch) {
      return;
    }
    if (entry != null) {
      drop(key, entry, null, false);
    }
    departures.note(key, epoch, reason, 0);
    context.incarnation().directory().release(key, epoch);
  }

  /** Stops waiting out the lease of a member that answers again. */
  void answered(long member) {
    agenda.forEach(
        work -> {
          if (work.silentOwner != null && work.silentOwner.id() == member) {
            drop(work.key, work.entry, work.silentOwner, false);
          }
        });
  }

  void dropAll() {
    for (Iterator<Key> keys = entries.keys(); keys.hasNext(); ) {
      Key key = keys.next();
      drop(key, Objects.requireNonNull(entries.get(key)), null, false);
    }
  }

  void tick(Work work, long nowNanos) {
    if (work.silentOwner != null) {
      context.peers.quietNanos(work.silentOwner.address(), 0, nowNanos);
    }
    if (work.taking != null
        && nowNanos - work.takingSinceNanos > ABANDON_NANOS
        && work.queue.isEmpty()
        && work.heldReads.isEmpty()) {
      release(work.key, work.entry, Reason.ABANDONED);
    }
  }

  /** Ends an entry for good, and sends whoever waits for it to {@code next}. */
  private void drop(Key key, Entry entry, @Nullable Member next, boolean confirmed) {
    entries.remove(key, entry);
    turnAway(key, entry, next, confirmed);
  }

  private void turnAway(Key key, Entry entry, @Nullable Member next, boolean confirmed) {
    context.hints.put(key, next);
    Work work = entry.work;
    if (work == null) {
      return;
    }
    work.dropped = true;
    agenda.remove(work);
    if (work.taking != null) {
      work.taking.cancel();
    }
    if (work.sent != null) {
      work.sent.abandon(context, jobs, next);
    }
    if (work.open != null) {
      work.open.abandon(context, jobs, next);
    }
    Result redirect = new Result.Redirect(next, confirmed, false);
    work.heldReads.forEach(job -> jobs.answer(job, redirect));
    work.queue.forEach(job -> jobs.answer(job, redirect));
  }
}
