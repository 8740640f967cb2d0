package dev.leasehold.internal.key;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.sun.management.ThreadMXBean;
import dev.leasehold.RequestId;
import dev.leasehold.internal.cluster.Peers;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Observer;
import dev.leasehold.internal.member.TestEnv;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Cause;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt.Outcome;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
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
    first.enter(Stage.COMMITTING);
    assertThat(jobs.isInOrder(repeat)).isTrue();

    jobs.answer(repeat, Result.Plain.OK);

    assertThat(jobs.isInOrder(last)).isFalse();
    assertThat(last.isAnswered()).isTrue();
  }

  @Test
  void suchARepeatLetsNoWritePassThatComesAfterItsAnswer() {
    admit(1, 0).enter(Stage.COMMITTING);

    jobs.answer(admit(2, 1), Result.Plain.OK);

    assertThat(jobs.isInOrder(admit(3, 2))).isFalse();
  }

  @Test
  void aJobWaitsForOneThingAtATime() {
    Job job = admit(1, 0);
    job.enter(Stage.AWAITS_RECEIPT);

    assertThatIllegalStateException().isThrownBy(() -> job.enter(Stage.AWAITS_LOAN));
    jobs.resume(job);
    assertThatIllegalStateException().isThrownBy(() -> jobs.resume(job));
  }

  @Test
  void anAnswerCancelsOnlyTheWaitThatAJobIsIn() {
    List<String> cancelled = new ArrayList<>();
    Job job = admit(1, 0);
    job.enter(Stage.AWAITS_RECEIPT, () -> cancelled.add("look-up"));
    jobs.resume(job);
    job.enter(Stage.ACTIVE);
    job.enter(Stage.COMPUTING, () -> cancelled.add("run"));

    jobs.answer(job, Result.Plain.EXPIRED);
    jobs.answer(job, Result.Plain.EXPIRED);

    assertThat(cancelled).containsExactly("run");
  }

  /** The work is counted in bytes allocated, since moving the earlier results takes a list. */
  @Test
  void aLambdasResultIsQueuedWithoutMovingThoseBeforeIt() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    JobQueue queue = new JobQueue();
    Job command = admit(10_000, 0);
    queue.add(command);
    List<Job> results = LongStream.rangeClosed(1, 4000).mapToObj(this::result).toList();

    long before = threads.getCurrentThreadAllocatedBytes();
    results.forEach(queue::addAfterResults);
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;

    assertThat(bytes / results.size()).isLessThan(200);
    for (Job result : results) {
      assertThat(queue.first()).isSameAs(result);
      queue.removeFirst();
    }
    assertThat(queue.all()).containsExactly(command);
  }

  private static WeakReference<Value> runAside(Job job) {
    Value value = Value.of(new byte[1 << 20]);
    job.ranAside(List.of(value), Effect.failed("", List.of(value)));
    return new WeakReference<>(value);
  }

  private Job admit(long call, long after) {
    return admit(call, after, new Ask.Erase(stamp(call)));
  }

  private Job result(long call) {
    Value none = Value.ABSENT;
    return admit(
        call, 0, new Ask.Swap(stamp(call), 1, false, Outcome.APPLIED, none, none, Cause.UPDATE));
  }

  private static Stamp stamp(long call) {
    return new Stamp(new RequestId("", 1, call, 1), false, 0);
  }

  private Job admit(long call, long after, Ask ask) {
    Forward forward =
        new Forward(call, 0, 1, 1, new Key("t", "k"), true, false, 0, 1000, ask, after, 0, false);
    return jobs.admit(new Arrival(context, context.env.self(), forward, true), keys.table("t"));
  }
}
