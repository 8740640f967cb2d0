package dev.leasehold.internal.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.cluster.Peers;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Observer;
import dev.leasehold.internal.member.TestEnv;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobsTest {
  private final Context context = new TestEnv().newContext();
  private final OwnedKeys keys = new OwnedKeys(context.counters, Observer.NONE);
  private final Jobs jobs =
      new Jobs(context, keys, new Agenda(context, keys), new Peers(context, peer -> {}));

  /** No budget counts those values any more, and hundreds of such writes may be waiting. */
  @Test
  void aWriteThatWaitsKeepsNoValueOfTheOneBeforeItAlive() {
    Job first = admit(1, 0);
    Job second = admit(2, 1);
    WeakReference<Value> value = runAside(first);

    jobs.answer(first, Result.Plain.OK);
    System.gc();

    assertThat(value.get()).isNull();
    assertThat(jobs.isInOrder(second)).isTrue();
  }

  /** The first write's commit may yet fail, and it would then run again after the last. */
  @Test
  void aRepeatThatIsAnsweredBeforeTheWriteAheadOfItLetsNoWritePassThatOne() {
    Job first = admit(1, 0);
    Job repeat = admit(2, 1);
    Job last = admit(3, 2);
    first.enter(Job.Stage.RAN);
    assertThat(jobs.isInOrder(repeat)).isTrue();

    jobs.answer(repeat, Result.Plain.OK);

    assertThat(jobs.isInOrder(last)).isFalse();
    assertThat(last.isAnswered()).isTrue();
  }

  @Test
  void suchARepeatLetsNoWritePassThatComesAfterItsAnswer() {
    admit(1, 0).enter(Job.Stage.RAN);

    jobs.answer(admit(2, 1), Result.Plain.OK);

    assertThat(jobs.isInOrder(admit(3, 2))).isFalse();
  }

  private static WeakReference<Value> runAside(Job job) {
    Value value = Value.of(new byte[1 << 20]);
    job.ranAside(List.of(value), Effect.failed("", List.of(value)));
    return new WeakReference<>(value);
  }

  private Job admit(long call, long after) {
    Ask ask = new Ask.Erase(new Stamp(new RequestId("", 1, call, 1), false, 0));
    Forward forward =
        new Forward(call, 0, 1, 1, new Key("t", "k"), true, false, 0, 1000, ask, after, 0, false);
    return jobs.admit(context.env.self(), forward, keys.table("t"), 0, Timing.SECOND_NANOS);
  }
}
