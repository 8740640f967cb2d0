package dev.leasehold.internal.call;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.TrialMessage;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.store.Key;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Asks other members a {@link TrialMessage}, and waits for half of its time for their answers. */
public final class TrialCall extends Inquiry<TrialCall.Answers> implements FleetList.Asker {
  /** What members have said, and which have said nothing. */
  public record Answers(Map<Address, TrialMessage> given, Set<Address> silent) {}

  private final TrialMessage question;
  private final long lastNanos;
  private final Map<Address, TrialMessage> answers = new LinkedHashMap<>();

  /** Null until the members have been listed. */
  private @Nullable Set<Address> unanswered;

  /** Takes one member to ask, or null for all. */
  public TrialCall(
      Router router,
      @Nullable Address member,
      String entry,
      LongFunction<TrialMessage> numbered,
      Completion<Answers> completion) {
    super(router, new Key(SchemaEntry.TABLE, entry), "the list of members", completion);
    question = numbered.apply(router.context.nextNumber());
    lastNanos = router.context.now() + router.context.settings.timeoutNanos() / 2;
    unanswered = member == null ? null : new HashSet<>(Set.of(member));
  }

  @Override
  void attempt() {
    router.trials.open.put(question.number(), this);
    router.pause(this, Tuning.RESEND_NANOS);
    if (unanswered == null) {
      router.fleet.list(this);
    } else if (router.context.now() < lastNanos) {
      askAll(unanswered);
    } else {
      succeed(new Answers(answers, unanswered));
    }
  }

  @Override
  public void listed(List<Member> members) {
    Set<Address> others = new HashSet<>();
    members.forEach(each -> others.add(each.address()));
    others.removeIf(router.context::isSelf);
    unanswered = others;
    askAll(others);
  }

  private void askAll(Set<Address> members) {

    members.forEach(each -> router.context.env.send(each, question));
    if (members.isEmpty()) {
      succeed(new Answers(answers, members));
    }
  }

  void heard(Address from, TrialMessage answer) {
    if (unanswered == null || !unanswered.remove(from)) {
      return;
    }
    answers.put(from, answer);
    if (unanswered.isEmpty()) {
      succeed(new Answers(answers, unanswered));
    }
  }

  @Override
  void ended() {
    super.ended();
    router.trials.open.remove(question.number());
    router.fleet.forget(this);
  }
}
