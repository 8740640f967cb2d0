package dev.leasehold.internal.call;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.TrialMessage.Tried;
import dev.leasehold.internal.peer.TrialMessage.TryToRead;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.store.Key;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has members decode some values, and gives the problems of each one that has the table's classes.
 * It passes over those that are silent for half of its time.
 */
public final class TrialCall extends Inquiry<Map<Address, List<String>>>
    implements FleetList.Asker {
  private final TryToRead question;
  private final long lastNanos;
  private final Map<Address, List<String>> answers = new LinkedHashMap<>();

  /** Null until the members have been listed. */
  private @Nullable Set<Address> unanswered;

  /** Takes one member to ask, or null for all. */
  public TrialCall(
      Router router,
      @Nullable Address member,
      String table,
      List<byte[]> values,
      Completion<Map<Address, List<String>>> completion) {
    super(router, new Key(SchemaEntry.TABLE, table), "the list of members", completion);
    question = new TryToRead(router.context.nextNumber(), table, values);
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
      succeed(answers);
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
      succeed(answers);
    }
  }

  void heard(Address from, Tried answer) {
    if (unanswered == null || !unanswered.remove(from)) {
      return;
    }
    if (answer.hasClasses() && answer.problems().size() == question.values().size()) {
      answers.put(from, answer.problems());
    }
    if (unanswered.isEmpty()) {
      succeed(answers);
    }
  }

  @Override
  void ended() {
    super.ended();
    router.trials.open.remove(question.number());
    router.fleet.forget(this);
  }
}
