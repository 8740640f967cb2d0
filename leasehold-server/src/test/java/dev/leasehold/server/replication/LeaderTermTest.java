package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import dev.leasehold.internal.protocol.Timing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderTermTest {
  private static final long SECOND = 1000 * Timing.MILLISECOND_NANOS;

  static {
    // The node below would otherwise take Flight Recorder's signal from the tests that share this
    // JVM.
    RaftLibrary.load();
  }

  private final List<Task> proposed = new ArrayList<>();
  private final List<ReadIndexClosure> rounds = new ArrayList<>();
  private final List<String> confirmed = new ArrayList<>();
  private long now = SECOND;
  private Configuration replicas = JRaftUtils.getConfiguration("a:1,b:1,c:1");
  private Closure change;

  private final LeaderTerm<String> leading =
      new LeaderTerm<>(
          7,
          new NodeImpl() {

            @Override
            public Configuration getCurrentConf() {
              return replicas;
            }

            @Override
            public void changePeers(Configuration next, Closure done) {
              change = done;
            }

            @Override
            public void readIndex(ReadOnlyOption option, byte[] context, ReadIndexClosure done) {
              assertThat(option).isEqualTo(ReadOnlyOption.ReadOnlySafe);
              rounds.add(done);
            }
          },
          proposed::addAll,
          () -> now,
          Runnable::run);

  private long appendAndEndTurn(String attachment, long unsynced) throws IOException {
    leading.append(new byte[1], attachment);
    return leading.endTurn(unsynced);
  }

  @Test
  void entriesWaitForTheRoundUnderWayAndThenGoTogether() throws IOException {
    appendAndEndTurn("first", 0);
    appendAndEndTurn("second", 0);
    appendAndEndTurn("third", 0);
    assertThat(proposed).singleElement().extracting(Task::getExpectedTerm).isEqualTo(7L);

    assertThat(leading.applied(proposed.get(0).getDone()).attachment()).isEqualTo("first");
    now += Timing.MILLISECOND_NANOS;
    leading.endTurn(0);
    assertThat(proposed).hasSize(3);
  }

  @Test
  void aLoneWriterIsNeverHeld() throws IOException {
    for (int i = 0; i < 3; i++) {
      assertThat(leading.wouldHold()).isFalse();
      appendAndEndTurn("lone", 0);
      leading.applied(proposed.get(i).getDone());
      now += 1000;
    }
  }

  @Test
  void writersThatQueueShareFewerRoundsAndTheRoleIsWokenForTheNext() throws IOException {
    appendAndEndTurn("first", 0);
    assertThat(leading.wouldHold()).isTrue();
    leading.endTurn(0);
    leading.applied(proposed.get(0).getDone());
    appendAndEndTurn("second", 0);
    leading.applied(proposed.get(1).getDone());
    assertThat(leading.wouldHold()).isTrue();
    now = leading.endTurn(0);
    assertThat(leading.wouldHold()).isFalse();
  }

  @Test
  void noLeaseCountsDuringAChangeOfReplicasOrJustAfterIt() {
    leading.setReplicas(JRaftUtils.getConfiguration("a:1,b:1,d:1"), () -> {});
    assertThat(leading.hasSteadyReplicas()).isFalse();
    change.run(Status.OK());
    assertThat(leading.hasSteadyReplicas()).isFalse();
    now += VotePromise.NANOS;
    assertThat(leading.hasSteadyReplicas()).isTrue();
  }

  @Test
  void theyDoNotWaitLongForASlowRound() throws IOException {
    appendAndEndTurn("first", 0);
    now = appendAndEndTurn("second", 0);
    leading.endTurn(0);
    assertThat(proposed).hasSize(2);
  }

  @Test
  void anEntryOutOfTurnIsNotTakenForOwn() throws IOException {
    leading.append(new byte[1], "same");
    appendAndEndTurn("same", 0);
    assertThat(leading.applied(proposed.get(1).getDone())).isNull();
    assertThat(leading.applied(null)).isNull();
  }

  @Test
  void aLeaderWhoseDiskHangsHoldsEntriesBackAndThenStops() throws IOException {
    appendAndEndTurn("first", RaftSetup.QUEUE_SLOTS / 2);
    assertThat(proposed).isEmpty();
    now += 4 * SECOND;
    assertThatThrownBy(() -> leading.endTurn(RaftSetup.QUEUE_SLOTS / 2))
        .hasMessageContaining("disk");
  }

  @Test
  void aConfirmationNeverJoinsARoundThatBeganBeforeIt() throws IOException {
    leading.confirm(() -> confirmed.add("early"));
    leading.endTurn(0);
    leading.confirm(() -> confirmed.add("late"));
    leading.confirm(() -> confirmed.add("later"));
    leading.endTurn(0);
    rounds.get(0).run(Status.OK());
    assertThat(confirmed).containsExactly("early");

    leading.endTurn(0);
    rounds.get(1).run(Status.OK());
    assertThat(confirmed).containsExactly("early", "late", "later");
  }

  @Test
  void aRoundWithoutAQuorumIsTriedAgain() throws IOException {
    leading.confirm(() -> confirmed.add("only"));
    leading.endTurn(0);
    rounds.get(0).run(new Status(-1, "no quorum"));
    assertThat(confirmed).isEmpty();

    now = leading.endTurn(0);
    leading.endTurn(0);
    rounds.get(1).run(Status.OK());
    assertThat(confirmed).containsExactly("only");
  }

  @Test
  void aQuorumOfTheNewReplicasAloneConfirmsNothingUntilTheChangeIsCommitted() throws IOException {
    Configuration next = JRaftUtils.getConfiguration("a:1,b:1,d:1");
    leading.setReplicas(next, () -> confirmed.add("changed"));
    leading.confirm(() -> confirmed.add("while d copies"));
    leading.endTurn(0);
    rounds.get(0).run(Status.OK());

    replicas = next;
    leading.confirm(() -> confirmed.add("midway"));
    leading.endTurn(0);
    rounds.get(1).run(Status.OK());
    change.run(Status.OK());
    now = leading.endTurn(0);
    leading.endTurn(0);
    rounds.get(2).run(Status.OK());

    assertThat(confirmed).containsExactly("while d copies", "changed", "midway");
  }
}
