package dev.leasehold.internal.call;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.HandOverMessages.Ability;
import dev.leasehold.internal.peer.HandOverMessages.CanYouRun;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a member that can run one write, and has it take the key. It tries the last one that
 * did, and then asks ever more of the fleet at once.
 */
final class BuildSearch extends Timer implements FleetList.Asker {
  private static final int FIRST_WAVE = 4;

  private final Router router;
  private final Context context;
  private final WriteCall write;
  private final Key key;
  private final HandOver.Need need;
  private final HandOver.Replies replies;
  private final SecondChance chance;
  private final Consumer<Boolean> then;
  private final long number;

  private final Set<Member> asked = new HashSet<>();
  private final Map<Address, Member> unanswered = new LinkedHashMap<>();
  private final Queue<Member> able = new ArrayDeque<>();

  /** Null until the coordinator has listed the fleet. */
  private @Nullable Queue<Member> unasked;

  private boolean awaitsFleet;
  private @Nullable Member taker;
  private int wave = FIRST_WAVE;
  private long askedNanos;

  /** {@code then} hears whether the write is worth another try. */
  BuildSearch(
      WriteCall write, Key key, HandOver.Need need, SecondChance chance, Consumer<Boolean> then) {
    this.write = write;
    this.key = key;
    this.need = need;
    this.chance = chance;
    this.then = then;
    router = write.router;
    context = router.context;
    replies = router.handOver.repliesTo(need);
    number = context.nextNumber();
  }

  void start() {
    router.handOver.searches.put(number, this);
    // A transaction may have borrowed the key from a member that could have run it.
    Member owner = router.host.keys.get(key) == null ? router.hints.use(key) : null;
    for (Member likely : new Member[] {owner, replies.lastTaker}) {
      if (likely != null && isWorthAsking(likely) && asked.add(likely)) {
        able.add(likely);
      }
    }
    due(context.now());
  }

  private boolean isWorthAsking(Member member) {
    return !context.isSelf(member.address())
        && !asked.contains(member)
        && !replies.never.contains(member);
  }

  /**
   * The list is from after the search began, so it has the member that set the field, if that runs.
   */
  @Override
  public void listed(List<Member> fleet) {
    awaitsFleet = false;
    replies.never.retainAll(Set.copyOf(fleet));
    List<Member> others = new ArrayList<>(fleet.stream().filter(this::isWorthAsking).toList());
    // Each search starts elsewhere, so that the keys spread over the members of the newer build.
    Collections.rotate(others, key.hashCode());
    unasked = new ArrayDeque<>(others);
    unanswered.values().retainAll(fleet);
    if (taker == null) {
      due(context.now());
    }
  }

  void heard(Address from, Ability ability) {
    Member member = unanswered.remove(from);
    if (member == null) {
      return;
    }
    router.peers.heard(from, context.now());
    switch (ability) {
      case TAKEN -> {
        replies.lastTaker = member;
        chance.taker = member;
        router.hints.put(key, member);
        router.handOver.handedOver(key);
        end(true);
        return;
      }
      case ABLE -> able.add(member);
      case NEVER -> replies.never.add(member);
      case NOT_NOW -> {}
    }
    if (taker != null ? member.equals(taker) : !able.isEmpty() || unanswered.isEmpty()) {
      due(context.now());
    }
  }

  /** Takes the next step, since the last has failed or is slow. */
  @Override
  protected void due(long nowNanos) {
    if (write.hasEnded()) {
      end(false);
      return;
    }
    if (taker != null && taker.equals(replies.lastTaker)) {
      replies.lastTaker = null;
    }
    taker = able.poll();
    long pauseNanos = taker != null ? Tuning.SILENT_NANOS : Tuning.PING_NANOS;
    context.timers.set(this, nowNanos + pauseNanos + router.peers.slownessNanos(nowNanos));
    if (taker != null) {
      ask(taker, true, nowNanos);
    } else if (unasked == null && !awaitsFleet) {
      awaitsFleet = true;
      askedNanos = nowNanos;
      router.fleet.list(this);
    } else if (unasked != null && !unasked.isEmpty()) {
      for (int i = 0; i < wave && !unasked.isEmpty(); i++) {
        ask(unasked.remove(), false, nowNanos);
      }
      wave *= FIRST_WAVE;
    } else if ((unanswered.isEmpty() && !awaitsFleet)
        || nowNanos - askedNanos > Tuning.RESEND_NANOS) {
      end(unanswered.keySet().stream().anyMatch(context.env::isConnected));
    }
  }

  private void ask(Member member, boolean take, long nowNanos) {
    asked.add(member);
    unanswered.put(member.address(), member);
    askedNanos = nowNanos;
    context.env.send(
        member.address(),
        new CanYouRun(number, need.procedure(), write.keys, key, need.fields().hashCode(), take));
  }

  private void end(boolean worthAnotherTry) {
    awaitsFleet = false;
    router.fleet.forget(this);
    context.timers.cancel(this);
    router.handOver.searches.remove(number);
    then.accept(worthAnotherTry);
  }
}
