package dev.leasehold.internal.call;

import dev.leasehold.Codec;
import dev.leasehold.Procedure;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.codec.FieldRefusal;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.key.WrittenTables;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.HandOverMessages.Ability;
import dev.leasehold.internal.peer.HandOverMessages.AbilityIs;
import dev.leasehold.internal.peer.HandOverMessages.CanYouRun;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.Objects;

/**
 * Answers another member's {@link BuildSearch}, by reading the values with this build's codecs. If
 * it cannot read or take a key in time it says nothing, and the search goes on without it.
 */
final class Volunteer {
  private static final Logic GET =
      cells -> {
        var unused = cells.at(0).get();
        return Value.ABSENT;
      };

  private final Router router;
  private final Context context;
  private final Address asker;
  private final CanYouRun question;
  private int unread;
  private boolean answered;

  Volunteer(Router router, Address asker, CanYouRun question) {
    this.router = router;
    this.asker = asker;
    this.question = question;
    context = router.context;
    unread = question.keys().size();
  }

  void start() {
    Procedure<?, ?> procedure =
        context.settings.procedures().stream()
            .filter(each -> each.name().equals(question.procedure().name()))
            .filter(question.procedure()::fits)
            .findAny()
            .orElse(null);
    if (procedure == null) {
      answer(Ability.NEVER);
    } else if (router.host.member() == 0
        || !question.keys().stream().allMatch(key -> table(key).isUsable())) {
      answer(Ability.NOT_NOW);
    } else if (!question
        .procedure()
        .terms()
        .admit(procedure, new WrittenTables(router.host.keys, question.keys()).codecs())) {
      answer(Ability.NEVER);
    } else {
      for (Key key : question.keys()) {
        call(
            new ReadCall(
                router, key, table(key), Completion.of(value -> read(key, value), () -> {})));
      }
    }
  }

  private void read(Key key, Value value) {
    List<Codec<?>> codec = List.of(Objects.requireNonNull(table(key).codec()));
    Throwable thrown = Effect.of(GET, codec, List.of(value), context.env.clock()).cause();
    if (thrown != null) {
      FieldRefusal refusal = FieldRefusal.in(thrown);
      boolean same = refusal != null && refusal.fields().hashCode() == question.fields();
      answer(same ? Ability.NEVER : Ability.NOT_NOW);
    } else if (--unread == 0 && question.take()) {
      Completion<Value> taken = Completion.of(unused -> answer(Ability.TAKEN), () -> {});
      call(new PlaceCall(router, question.key(), true, taken));
    } else if (unread == 0) {
      answer(Ability.ABLE);
    }
  }

  private OwnedTable table(Key key) {
    return router.host.keys.table(key.table());
  }

  private void call(PendingCall call) {
    long nowNanos = context.now();
    router.admit(call, nowNanos, nowNanos + Tuning.RESEND_NANOS);
  }

  private void answer(Ability ability) {
    if (!answered) {
      answered = true;
      context.env.send(asker, new AbilityIs(question.search(), ability));
    }
  }
}
