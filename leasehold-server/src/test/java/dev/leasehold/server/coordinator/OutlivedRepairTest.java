package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.LeaseKeeper;
import dev.leasehold.internal.lease.LeaseMessages.HistoriesAre;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Standing;
import dev.leasehold.internal.lease.LeaseMessages.TimeIs;
import dev.leasehold.internal.lease.MarkMessages.CoordinatorIs;
import dev.leasehold.internal.lease.Membership;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.LogMark;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.rpc.ServerMessages.HaveSeen;
import dev.leasehold.internal.rpc.ServerMessages.Sighting;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.FakeEnv;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member that was paused or cut off through trust-disk ends when it meets the new history. */
class OutlivedRepairTest implements Membership {
  private static final GroupId SHARD = GroupId.shard(0);
  private static final Address SERVER = Script.LAYOUT.coordinators().get(0);
  private static final GroupId ADDED = GroupId.shard(1);
  private static final CoordinatorIs REBUILT = new CoordinatorIs(2, 9, List.of(SERVER), false);
  private static final long TERM = 5L << LogMark.ELECTION_BITS;
  private static final long REPAIRED = 6L << LogMark.ELECTION_BITS;

  private final List<Runnable> tasks = new ArrayList<>();
  private final FakeEnv env =
      new FakeEnv(Script.CLIENT) {
        @Override
        public void execute(Runnable task) {
          tasks.add(task);
        }
      };
  private final LeaseKeeper keeper = new LeaseKeeper(env, List.of(SERVER), Script.CLIENT, this);
  private final List<Lease> leases = new ArrayList<>();
  private final List<String> endings = new ArrayList<>();

  @BeforeEach
  void join() {
    admit(1, TERM);
  }

  @Test
  void electionsEarlierHistoriesAndOtherGroupsEndNothing() {
    assertThat(takesAnswer(SHARD, TERM + 9)).isTrue();
    assertThat(takesAnswer(SHARD, 1)).isTrue();
    assertThat(takesAnswer(GroupId.shard(1), REPAIRED)).isTrue();
    assertThat(takesAnswer(GroupId.partition(0), TERM)).isTrue();
    assertThat(takesAnswer(GroupId.partition(0), REPAIRED)).isTrue();
    loseLease();
    admit(2, TERM + 9);

    assertThat(leases).hasSize(2);
    assertThat(endings).isEmpty();
  }

  @Test
  void itTakesNoAnswerFromTheNewHistory() {
    assertThat(takesAnswer(SHARD, REPAIRED)).isFalse();
    List.copyOf(tasks).forEach(Runnable::run);

    assertThat(leases.get(0).ended()).isTrue();
    assertThat(endings).singleElement().asString().contains("trust-disk", "shard-0");
  }

  @Test
  void itTakesNoNewLease() {
    loseLease();
    admit(2, REPAIRED);
    env.sent.clear();
    env.stall(5000);
    keeper.endTurn();

    assertThat(leases).hasSize(1);
    assertThat(endings).hasSize(1);
    assertThat(env.sent).noneMatch(sent -> sent instanceof Request r && r.body() instanceof Join);
  }

  @Test
  void withACoordinatorThatTellsOfNoAddedShardItTakesThatShardsAnswers() {
    loseLease();

    assertThat(takesAnswer(ADDED, TERM)).isTrue();
  }

  @Test
  void withNoLeaseItTakesNoAnswerFromAShardThatItHasNeverMet() {
    keeper.receive(SERVER, histories(TERM));
    loseLease();
    assertThat(takesAnswer(SHARD, TERM)).isTrue();
    assertThat(takesAnswer(ADDED, REPAIRED)).isFalse();
    admit(2, histories(TERM, REPAIRED));

    assertThat(takesAnswer(ADDED, REPAIRED)).isTrue();
    assertThat(endings).isEmpty();
  }

  @Test
  void itEndsIfThatShardHasBeenRepaired() {
    keeper.receive(SERVER, histories(TERM));
    loseLease();
    admit(2, trusted(ADDED), histories(TERM, REPAIRED));

    assertThat(leases).hasSize(1);
    assertThat(takesAnswer(ADDED, REPAIRED)).isFalse();
    assertThat(endings).singleElement().asString().contains("trust-disk", "shard-1");
  }

  @Test
  void orIfTheCoordinatorHasSinceBeenRebuiltAndCannotTell() {
    keeper.receive(SERVER, histories(TERM));
    loseLease();
    admit(2, REBUILT, histories(TERM, REPAIRED));

    assertThat(endings).singleElement().asString().contains("trust-disk", "shard-1");
  }

  @Test
  void aShardThatBeganAgainBeforeItHadKeysEndsNothing() {
    keeper.receive(SERVER, histories(TERM));
    loseLease();
    admit(2, trusted(ADDED), histories(TERM));
    keeper.receive(SERVER, histories(TERM, REPAIRED));
    loseLease();
    assertThat(takesAnswer(ADDED, REPAIRED)).isTrue();
    admit(3, REBUILT, trusted(ADDED), histories(TERM, REPAIRED));

    assertThat(leases).hasSize(3);
    assertThat(endings).isEmpty();
  }

  private static HistoriesAre histories(long... terms) {
    return new HistoriesAre(
        IntStream.range(0, terms.length)
            .mapToObj(i -> new Sighting(GroupId.shard(i), new LogMark(terms[i], 0, 0)))
            .toList());
  }

  private static HaveSeen trusted(GroupId shard) {
    return new HaveSeen(false, List.of(new Sighting(shard, new LogMark(REPAIRED, 0, 0))));
  }

  private void admit(long member, long term) {
    admit(member, histories(term));
  }

  private void admit(long member, Message... welcome) {
    keeper.endTurn();
    long join = lastCall();
    keeper.receive(SERVER, new TimeIs(5000));
    List.of(welcome).forEach(message -> keeper.receive(SERVER, message));
    keeper.receive(SERVER, new Reply(join, new Joined(member, Script.LAYOUT)));
  }

  private void loseLease() {
    leases.get(leases.size() - 1).end();
    env.stall(1000);
    keeper.endTurn();
    env.stall(1000);
  }

  private boolean takesAnswer(GroupId group, long term) {
    Rpc rpc = new Rpc(env, keeper.book());
    List<Message> answers = new ArrayList<>();
    rpc.group(group, List.of(SERVER)).call(new Standing(true), answers::add);
    rpc.endTurn();
    rpc.receive(SERVER, new Reply(lastCall(), new Standing(true), new LogMark(term, 1, 1)));
    return !answers.isEmpty();
  }

  private long lastCall() {
    return env.sent.stream()
        .filter(Request.class::isInstance)
        .map(sent -> ((Request) sent).call())
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  @Override
  public void joined(Lease lease, Layout layout) {
    leases.add(lease);
  }

  @Override
  public void ended(String reason) {
    endings.add(reason);
  }

  @Override
  public void renewed(Lease lease) {}

  @Override
  public void expired(Lease lease) {}

  @Override
  public boolean working() {
    return true;
  }
}
