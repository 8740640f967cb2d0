package dev.leasehold.internal.copy;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.copy.CopyMessage.Grant;
import dev.leasehold.internal.copy.CopyMessage.Held;
import dev.leasehold.internal.copy.CopyMessage.Invite;
import dev.leasehold.internal.copy.CopyMessage.Renew;
import dev.leasehold.internal.copy.CopyMessage.Renewed;
import dev.leasehold.internal.copy.CopyMessage.Revoke;
import dev.leasehold.internal.copy.CopyMessage.Revoked;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The reader's side: the copies that this member keeps, and their renewal at each owner. */
public final class Copies {
  private static final int MOST_COPIES = 2048;
  private static final int MOST_OWNERS = 32;

  /** Copies get this share of the memory cap, on top of it. */
  private static final int MEMORY_SHARE = 8;

  /** With copies from more owners than this, a reader asks for them to be gathered at one. */
  private static final int FEW_OWNERS = 4;

  private static final class Copy {
    final Key key;
    final OwnedTable table;
    final Entry entry;
    Source source;
    long version = -1;
    Value value = Value.ABSENT;
    long heapBytes;
    long usedNanos;

    /** The renewal whose answer counts for it; 0 if none does, as after a revocation. */
    long renewal;

    Copy(Key key, OwnedTable table, Entry entry, Source source) {
      this.key = key;
      this.table = table;
      this.entry = entry;
      this.source = source;
    }
  }

  /** One owner's copies. One renewal is out at a time, and its timer sends the next. */
  private final class Source extends Timer {
    final Member owner;
    final Set<Copy> copies = new LinkedHashSet<>();
    List<Copy> asked = List.of();
    long renewal;
    long sentNanos;
    long sentWallMillis;
    long answeredNanos;
    boolean gathers;

    /** Reads that the copies have answered, less one for each renewal. */
    int worth = Tuning.UNPAID_RENEWALS;

    Source(Member owner) {
      this.owner = owner;
    }

    @Override
    protected void due(long nowNanos) {
      renew(this, nowNanos);
    }
  }

  private final Context context;
  private final OwnedKeys keys;
  private final Map<Key, Copy> copies = new HashMap<>();
  private final Map<Address, Source> sources = new LinkedHashMap<>();

  /** The owners whose copies were lately not worth their renewals, and when that is forgotten. */
  private final Set<Address> declined = new HashSet<>();

  private final Timer forgiveness = Timer.of(unused -> declined.clear());
  private long heapBytes;

  public Copies(Context context, OwnedKeys keys) {
    this.context = context;
    this.keys = keys;
  }

  public void invited(Address from, Invite invite) {
    Copy copy = copies.get(invite.key());
    if (!context.joined() || (copy == null && isFull())) {
      return;
    }
    long nowNanos = context.now();
    Source source = sources.get(from);
    if (source != null && source.owner.id() != invite.owner()) {
      drop(source);
      return;
    } else if (source == null) {
      if (sources.size() >= MOST_OWNERS || declined.contains(from)) {
        return;
      }
      source = new Source(new Member(invite.owner(), from));
      source.answeredNanos = nowNanos;
      sources.put(from, source);
    }
    if (copy == null) {
      OwnedTable table = keys.table(invite.key().table());
      copy = new Copy(invite.key(), table, new Entry(context.incarnation().lease()), source);
      copies.put(copy.key, copy);
      table.copies.put(copy.key.name(), copy.entry);
    } else if (copy.source == source) {
      return;
    }
    moveTo(source, copy, nowNanos);
  }

  private void moveTo(Source source, Copy copy, long nowNanos) {
    copy.source.copies.remove(copy);
    copy.source = source;
    copy.usedNanos = nowNanos;
    source.copies.add(copy);
    renewSoon(source, nowNanos);
  }

  private boolean isFull() {
    return copies.size() >= MOST_COPIES || isOverShare();
  }

  private boolean isOverShare() {
    return heapBytes > context.settings.maxMemoryBytes() / MEMORY_SHARE;
  }

  private void renewSoon(Source source, long nowNanos) {
    if (source.renewal == 0) {
      context.timers.setBy(source, nowNanos + Tuning.FIRST_PAUSE_NANOS);
    }
  }

  private void renew(Source source, long nowNanos) {
    for (Copy copy : List.copyOf(source.copies)) {
      int uses = copy.entry.takeUses();
      source.worth = Math.min(Tuning.UNPAID_RENEWALS, source.worth + uses);
      if (uses > 0) {
        copy.usedNanos = nowNanos;
      } else if (nowNanos - copy.usedNanos > Tuning.COPY_IDLE_NANOS) {
        drop(copy);
      }
    }
    if (--source.worth < 0) {
      declined.add(source.owner.address());
      context.timers.setBy(forgiveness, nowNanos + Tuning.COPY_IDLE_NANOS / 2);
    }
    if (source.copies.isEmpty()
        || source.worth < 0
        || nowNanos - source.answeredNanos > Tuning.RESEND_NANOS) {
      drop(source);
      return;
    }
    source.asked = List.copyOf(source.copies);
    source.renewal = context.nextNumber();
    // An older reading would make the two clocks seem to disagree.
    source.sentNanos = context.now();
    source.sentWallMillis = context.env.clock().wallMillis();
    List<Held> held = new ArrayList<>(source.asked.size());
    for (Copy copy : source.asked) {
      copy.renewal = source.renewal;
      held.add(new Held(copy.key, copy.version));
    }
    Renew renew = new Renew(source.renewal, source.owner.id(), gatherer(source).owner, held);
    context.env.send(source.owner.address(), renew);
    context.timers.set(source, nowNanos + Tuning.COPY_RENEWAL_NANOS);
  }

  /** All readers rank owners alike, so their keys end up at one. */
  private Source gatherer(Source asked) {
    Source first = asked;
    if (sources.size() > FEW_OWNERS) {
      for (Source source : sources.values()) {
        if (source.gathers && rank(source.owner) < rank(first.owner)) {
          first = source;
        }
      }
    }
    return first;
  }

  private static long rank(Member member) {
    return member.id() * 0x9E3779B97F4A7C15L;
  }

  public void renewed(Address from, Renewed renewed) {
    Source source = sources.get(from);
    if (source == null || source.renewal != renewed.number() || source.renewal == 0) {
      return;
    }
    long nowNanos = context.now();
    source.renewal = 0;
    source.answeredNanos = nowNanos;
    source.gathers = renewed.gathers();
    for (int i = 0; i < source.asked.size(); i++) {
      Copy copy = source.asked.get(i);
      Grant grant = renewed.grants().get(i);
      if (copy.source != source || !source.copies.contains(copy)) {
        continue;
      }
      if (grant.kind() == Grant.Kind.NEVER) {
        follow(copy, gatherer(source), nowNanos);
      } else if (grant.kind() == Grant.Kind.LATER) {
        context.timers.setBy(source, nowNanos + 4 * Tuning.FIRST_PAUSE_NANOS);
      } else if (copy.renewal == renewed.number()) {

        show(copy, grant, renewed.leaseMillis());
      }
    }
    source.asked = List.of();
  }

  /** A key that its owner no longer has may have been gathered. If not, it is dropped there. */
  private void follow(Copy copy, Source gatherer, long nowNanos) {
    if (gatherer == copy.source) {
      drop(copy);
    } else {
      moveTo(gatherer, copy, nowNanos);
    }
  }

  private void show(Copy copy, Grant grant, long leaseMillis) {
    if (grant.kind() == Grant.Kind.CHANGED) {
      heapBytes -= copy.heapBytes;
      copy.version = grant.version();
      copy.value = grant.value();
      copy.heapBytes = copy.table.heapBytes(copy.value);
      heapBytes += copy.heapBytes;
      if (isOverShare()) {
        drop(copy);
        return;
      }
    }
    copy.entry.showUntil(
        copy.value,
        copy.source.sentNanos + leaseMillis * Timing.MILLISECOND_NANOS,
        copy.source.sentWallMillis + leaseMillis);
  }

  public void revoke(Address from, Revoke revoke) {
    Copy copy = copies.get(revoke.key());
    if (copy != null) {
      copy.entry.hide();
      copy.renewal = 0;
      // The write will have landed by then.
      context.timers.setBy(copy.source, context.now() + 2 * Tuning.FIRST_PAUSE_NANOS);
    }
    context.env.send(from, new Revoked(revoke.key(), revoke.number()));
  }

  private void drop(Copy copy) {
    copy.entry.hide();
    copy.table.copies.remove(copy.key.name());
    copy.source.copies.remove(copy);
    copies.remove(copy.key);
    heapBytes -= copy.heapBytes;
  }

  private void drop(Source source) {
    List.copyOf(source.copies).forEach(this::drop);
    sources.remove(source.owner.address());
    context.timers.cancel(source);
  }

  /** Drops every copy, since the lease that they show under has ended. */
  public void dropAll() {
    List.copyOf(sources.values()).forEach(this::drop);
  }
}
