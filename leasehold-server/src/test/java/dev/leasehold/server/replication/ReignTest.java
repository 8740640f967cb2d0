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

class ReignTest {
  private static final long SECOND = 1000 * Timing.MILLISECOND_NANOS;

  private final List<Task> proposed = new ArrayList<>();
  private final List<ReadIndexClosure> rounds = new ArrayList<>();
  private final List<String> confirmed = new ArrayList<>();
  private long now = SECOND;
  private Configuration replicas = JRaftUtils.getConfiguration("a:1,b:1,c:1");
  private Closure change;

  private final Reign<String> reign =
      new Reign<>(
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
    reign.append(new byte[1], attachment);
    return reign.endTurn(unsynced);
  }

  @Test
  void entriesWaitForTheRoundUnderWayAndThenGoTogether() throws IOException {
    appendAndEndTurn("first", 0);
    appendAndEndTurn("second", 0);
    appendAndEndTurn("third", 0);
    assertThat(proposed).singleElement().extracting(Task::getExpectedTerm).isEqualTo(7L);

    assertThat(reign.applied(proposed.get(0).getDone()).attachment()).isEqualTo("first");
    now += Timing.MILLISECOND_NANOS;
    reign.endTurn(0);
    assertThat(proposed).hasSize(3);
  }

  @Test
  void theyDoNotWaitLongForASlowRound() throws IOException {
    appendAndEndTurn("first", 0);
    now = appendAndEndTurn("second", 0);
    reign.endTurn(0);
    assertThat(proposed).hasSize(2);
  }

  @Test
  void anEntryOutOfTurnIsNotTakenForOwn() throws IOException {
    reign.append(new byte[1], "same");
    appendAndEndTurn("same", 0);
    assertThat(reign.applied(proposed.get(1).getDone())).isNull();
    assertThat(reign.applied(null)).isNull();
  }

  @Test
  void aLeaderWhoseDiskHangsHoldsEntriesBackAndThenStops() throws IOException {
    appendAndEndTurn("first", RaftSetup.QUEUE_SLOTS / 2);
    assertThat(proposed).isEmpty();
    now += 4 * SECOND;
    assertThatThrownBy(() -> reign.endTurn(RaftSetup.QUEUE_SLOTS / 2)).hasMessageContaining("disk");
  }

  @Test
  void aConfirmationNeverJoinsARoundThatBeganBeforeIt() throws IOException {
    reign.confirm(() -> confirmed.add("early"));
    reign.endTurn(0);
    reign.confirm(() -> confirmed.add("late"));
    reign.confirm(() -> confirmed.add("later"));
    reign.endTurn(0);
    rounds.get(0).run(Status.OK());
    assertThat(confirmed).containsExactly("early");

    reign.endTurn(0);
    rounds.get(1).run(Status.OK());
    assertThat(confirmed).containsExactly("early", "late", "later");
  }

  @Test
  void aRoundWithoutAQuorumIsTriedAgain() throws IOException {
    reign.confirm(() -> confirmed.add("only"));
    reign.endTurn(0);
    rounds.get(0).run(new Status(-1, "no quorum"));
    assertThat(confirmed).isEmpty();

    now = reign.endTurn(0);
    reign.endTurn(0);
    rounds.get(1).run(Status.OK());
    assertThat(confirmed).containsExactly("only");
  }

  @Test
  void aQuorumOfTheNewReplicasAloneConfirmsNothingUntilTheChangeIsCommitted() throws IOException {
    Configuration next = JRaftUtils.getConfiguration("a:1,b:1,d:1");
    reign.setReplicas(next, () -> confirmed.add("changed"));
    reign.confirm(() -> confirmed.add("while d copies"));
    reign.endTurn(0);
    rounds.get(0).run(Status.OK());

    replicas = next;
    reign.confirm(() -> confirmed.add("midway"));
    reign.endTurn(0);
    rounds.get(1).run(Status.OK());
    change.run(Status.OK());
    now = reign.endTurn(0);
    reign.endTurn(0);
    rounds.get(2).run(Status.OK());

    assertThat(confirmed).containsExactly("while d copies", "changed", "midway");
  }
}
