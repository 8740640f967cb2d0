package dev.leasehold.internal.due;

import static java.util.function.Predicate.not;

import dev.leasehold.Command;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.due.DelegateMessage.RunEnded;
import dev.leasehold.internal.due.DelegateMessage.RunTimer;
import dev.leasehold.internal.lease.TimerMessages;
import dev.leasehold.internal.lease.TimerMessages.AbleMembers;
import dev.leasehold.internal.lease.TimerMessages.WhoCanRun;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.value.TimerBody;
import dev.leasehold.store.Timer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Gets each due timer to a member that has its command and its table. That is this one if it can,
 * and otherwise one that the coordinator names.
 */
final class Delegates extends dev.leasehold.internal.member.Timer {
  private record Named(List<Address> members, long nanos) {}

  private record Delegated(Address member, long sentNanos, Runnable ended) {}

  private final Context context;
  private final TimerWrites writes;
  private final DelegatedRuns asked;
  private final Map<WhoCanRun, Named> named = new HashMap<>();
  private final Map<WhoCanRun, List<Consumer<List<Address>>>> asking = new HashMap<>();

  /** By their numbers, the oldest first. */
  private final Map<Long, Delegated> out = new LinkedHashMap<>();

  /** Until when each member that has left a run unanswered is passed over, if there are others. */
  private final Map<Address, Long> quietUntilNanos = new HashMap<>();

  private long strandedUntilNanos;

  Delegates(Context context, TimerWrites writes) {
    this.context = context;
    this.writes = writes;
    asked = new DelegatedRuns(context);
  }

  /** Has a timer run, and then runs {@code ended}, whatever has become of it. */
  void start(Timer timer, Runnable ended) {
    TimerBody body = TimerBody.of(timer.body());
    Command<?, ?, ?> command = writes.commandOf(timer, body);
    // One that has failed goes to any member that has it, since another build may do better.
    if (command != null && !timer.isFailing()) {
      writes.run(timer, body, command, ended);
      return;
    }
    int digest = TimerMessages.digest(timer.command(), body.version());
    withAbleMembers(
        new WhoCanRun(digest, timer.key().table().hashCode()),
        members -> {
          Address member = members.isEmpty() ? context.env.self() : choose(members);
          if (context.isSelf(member)) {
            runHere(timer, body, ended);
          } else {
            long number = context.nextNumber();
            out.put(number, new Delegated(member, context.now(), ended));
            context.timers.setBy(this, context.now() + Tuning.QUIET_DELEGATE_NANOS);
            context.env.send(member, new RunTimer(number, timer));
          }
        });
  }

  private void runHere(Timer timer, TimerBody body, Runnable ended) {
    Command<?, ?, ?> command = writes.commandOf(timer, body);
    if (command != null) {
      writes.run(timer, body, command, ended);
    } else {
      String problem =
          "No member has both registered version %d of the command '%s' and opened the table '%s'"
              .formatted(body.version(), timer.command(), timer.key().table());
      writes.postpone(
          timer, body, body.hasHung() ? TimerBody.HUNG + ". " + problem : problem, ended);
    }
  }

  private void withAbleMembers(WhoCanRun question, Consumer<List<Address>> then) {
    Named known = named.get(question);
    if (known != null && isFresh(known)) {
      then.accept(known.members);
    } else if (asking.containsKey(question)) {
      asking.get(question).add(then);
    } else {
      List<Consumer<List<Address>>> waiting = new ArrayList<>(List.of(then));
      asking.put(question, waiting);
      Objects.requireNonNull(context.locator())
          .awaitLeases(
              question,
              answer -> {
                List<Address> members = ((AbleMembers) answer).members();
                asking.remove(question);
                named.values().removeIf(each -> !isFresh(each));
                named.put(question, new Named(members, context.now()));
                waiting.forEach(each -> each.accept(members));
              });
    }
  }

  private boolean isFresh(Named known) {
    return context.now() - known.nanos < Tuning.RUNNER_OFFER_NANOS;
  }

  private Address choose(List<Address> members) {
    long nowNanos = context.now();
    quietUntilNanos.values().removeIf(nanos -> nanos <= nowNanos);
    List<Address> heard = members.stream().filter(not(quietUntilNanos::containsKey)).toList();
    if (heard.isEmpty()) {
      strandedUntilNanos = nowNanos + Tuning.UNHEALTHY_NANOS;
    }
    List<Address> choice = heard.isEmpty() ? members : heard;
    return choice.get(context.env.random().nextInt(choice.size()));
  }

  /** Whether it has lately had a timer that only members which do not answer it could run. */
  boolean isStranded() {
    return context.now() < strandedUntilNanos;
  }

  /** {@code serving} says whether this member takes others' calls. */
  void receive(Address from, DelegateMessage message, boolean serving) {
    if (message instanceof RunTimer run) {
      Runnable answer = () -> context.env.send(from, new RunEnded(run.number()));
      if (serving) {
        Timer timer = run.timer();
        asked.start(timer, ended -> runHere(timer, TimerBody.of(timer.body()), ended), answer);
      } else {
        answer.run();
      }
    } else if (message instanceof RunEnded end) {
      Delegated delegated = out.remove(end.number());
      if (delegated != null) {
        delegated.ended.run();
      }
    }
  }

  /** Gives up on all that a member was asked to run. The timers that remain are read again. */
  void lost(Address member) {
    List<Delegated> lost =
        out.values().stream().filter(each -> each.member.equals(member)).toList();
    if (!lost.isEmpty()) {
      quietUntilNanos.put(member, context.now() + Tuning.UNHEALTHY_NANOS);
      out.values().removeIf(each -> each.member.equals(member));
      lost.forEach(each -> each.ended.run());
    }
  }

  @Override
  protected void due(long nowNanos) {
    while (!out.isEmpty()) {
      Delegated oldest = out.values().iterator().next();
      if (nowNanos < oldest.sentNanos + Tuning.QUIET_DELEGATE_NANOS) {
        context.timers.set(this, oldest.sentNanos + Tuning.QUIET_DELEGATE_NANOS);
        return;
      }
      lost(oldest.member);
    }
  }
}
