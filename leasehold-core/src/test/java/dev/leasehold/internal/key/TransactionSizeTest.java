package dev.leasehold.internal.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Limits;
import dev.leasehold.RequestId;
import dev.leasehold.internal.cluster.Peers;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Observer;
import dev.leasehold.internal.member.TestEnv;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Signature;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.internal.txn.Borrower;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Transactions on as many keys as are allowed. */
class TransactionSizeTest {
  private static final Value LARGE = Value.of(new byte[4_000_000]);
  private static final Value SMALL = Value.of(new byte[1]);

  private final Context context = new TestEnv().newContext();
  private final OwnedKeys keys = new OwnedKeys(context.counters, Observer.NONE);
  private final Jobs jobs =
      new Jobs(context, keys, new Agenda(context, keys), new Peers(context, peer -> {}));
  private final List<Consumer<Value>> requests = new ArrayList<>();
  private final Borrower borrower =
      new Borrower(
          jobs,
          (key, caller, ask, deadlineNanos, reply) ->
              requests.add(value -> reply.lent(context.env.self(), loan(key, value))));

  @Test
  void oneThatIsTooLargeBorrowsOnlyEnoughToShowThat() {
    Job job = amongLargeValues();

    assertThat(gather(job, LARGE)).containsExactly(5);
    assertThat(job.isOversize()).isTrue();
  }

  /** It may not keep its first loans for a dozen round trips. */
  @Test
  void oneWhoseKeysTurnOutSmallAsksForTheRestAtOnce() {
    Job job = amongLargeValues();

    assertThat(gather(job, SMALL)).containsExactly(5, 58);
    assertThat(job.isOversize()).isFalse();
  }

  @Test
  void valuesThatHaveExpiredMakeNoneTooLarge() {
    Job job = amongLargeValues();
    Value expired = LARGE.expiringAt(context.env.clock().expiryMillis());

    gather(job, expired);
    jobs.weigh(job, expired);

    assertThat(job.isOversize()).isFalse();
  }

  @Test
  void thoseWithLongKeysFillACommitBeforeItOutgrowsAMessage() {
    Batch batch = new Batch();
    Budgets budgets = new Budgets(context);
    long keyBytes = 0;
    for (int call = 1; !batch.isFull(); call++) {
      Job job = admit(call, "k".repeat(Limits.MAX_KEY_BYTES - 8) + call + "-");
      gather(job, SMALL);
      keyBytes += job.loans().stream().mapToLong(each -> each.loan.key().name().length()).sum();
      batch.grow(job, 0, null, budgets);
      jobs.answerAfter(batch, job, Result.Plain.OK);
    }

    // Any character may take three bytes, and the last transaction may bring its limit of values.
    assertThat(3 * keyBytes + Limits.MAX_TRANSACTION_BYTES).isLessThan(Message.MAX_BYTES);
  }

  /** Lends a job all that it asks for, and returns how many keys that was in each round. */
  private List<Integer> gather(Job job, Value each) {
    List<Integer> rounds = new ArrayList<>();
    while (!borrower.gather(job)) {
      rounds.add(requests.size());
      requests.forEach(request -> request.accept(each));
      requests.clear();
      job.enter(Stage.ACTIVE);
    }
    return rounds;
  }

  private Job amongLargeValues() {
    Job job = admit(1, "k");
    job.gathering().keysBytes = (long) Limits.MAX_TRANSACTION_KEYS * LARGE.size();
    return job;
  }

  private Job admit(long call, String prefix) {
    List<Key> all = new ArrayList<>(List.of(new Key("t", "z")));
    for (int i = 1; i < Limits.MAX_TRANSACTION_KEYS; i++) {
      all.add(new Key("t", prefix + i));
    }
    Stamp stamp = new Stamp(RequestId.of(call, Instant.ofEpochMilli(1)), true, 0);
    Ask ask = new Ask.Run(stamp, Signature.NONE, Value.ABSENT, all, List.of(), List.of(), null);
    Forward forward =
        new Forward(call, 0, 1, 1, all.get(0), true, false, 0, 1000, ask, 0, 0, false);
    return jobs.admit(new Arrival(context, context.env.self(), forward, true), keys.table("t"));
  }

  private static Loan loan(Key key, Value value) {
    Row row = Ledger.underHorizon(new Row(1, 0, new byte[0], value.bytes()), 0);
    return new Loan(key, 1, 1, row, 0, false);
  }
}
