package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replicas that time each other. A slow leader gives way at once to any far quicker peer. */
class DelayWatchTest {
  private enum Cause {
    CPU(machine -> machine.runs = () -> machine.wallMillis() % 100 < 10),
    HALF_OF_THE_CPU(machine -> machine.runs = () -> machine.wallMillis() % 200 < 100),
    LINK(machine -> machine.linkMillis = 50),
    VERY_SLOW_LINK(machine -> machine.linkMillis = 400),
    DISK(machine -> machine.syncMillis = 50);

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas capture nothing.
    final Consumer<Machine> inflict;

    Cause(Consumer<Machine> inflict) {
      this.inflict = inflict;
    }
  }

  private record Packet(long dueMillis, Address from, Message message) {}

  private final List<Machine> machines = new ArrayList<>();
  private final List<Long> moves = new ArrayList<>();
  private int leader;
  private long millis;

  private Machine start(int size) {
    IntStream.range(0, size).forEach(number -> machines.add(new Machine(number)));
    run(5);
    return machines.get(0);
  }

  private void run(int seconds) {
    for (long end = millis + seconds * 1000L; millis < end; millis++) {
      machines.forEach(Machine::turn);
      Delays leaders = machines.get(leader).delays;
      boolean isNews = moves.isEmpty() || millis - moves.get(moves.size() - 1) > 1000;
      if (leaders.isSlow() && isNews) {
        successors(leaders).findFirst().ifPresent(this::lead);
      }
    }
  }

  private void lead(Machine successor) {
    leader = successor.number;
    moves.add(millis);
  }

  private Stream<Machine> successors(Delays leaders) {
    return machines.stream().filter(each -> leaders.isFarSlowerThan(each.address));
  }

  private boolean isDoubted(Machine machine) {
    return machines.get(leader).delays.doubts(machine.address);
  }

  @ParameterizedTest
  @EnumSource
  void onlyTheSlowOneIsNamedAndItIsDoubtedUntilTheCauseEnds(Cause cause) {
    Machine slow = start(3);
    cause.inflict.accept(slow);
    run(8);
    assertThat(moves).hasSize(1);
    for (int second = 0; second < 200; second++) {
      assertThat(isDoubted(slow)).isTrue();
      assertThat(machines).filteredOn(m -> !m.delays.sentences().isEmpty()).containsExactly(slow);
      run(1);
    }
    assertThat(slow.delays.sentences().get(0)).contains(cause == Cause.DISK ? "disk" : "link");

    slow.heal();
    run(5);

    assertThat(isDoubted(slow)).isFalse();
    assertThat(slow.delays.sentences()).isEmpty();
    assertThat(moves).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void twoSlowOnesAmongSixLeaveTheOthersUnblamed(Cause cause) {
    start(6);
    machines.subList(0, 2).forEach(cause.inflict);
    run(30);
    assertThat(leader).isEqualTo(2);
    assertThat(machines.subList(2, 6)).noneMatch(each -> each.delays.isSlow());
  }

  @ParameterizedTest
  @EnumSource
  void nothingMovesWhenAllAreSlow(Cause cause) {
    start(3);
    machines.forEach(cause.inflict);
    run(60);
    machines.forEach(Machine::heal);
    run(20);
    assertThat(moves).isEmpty();
  }

  @Test
  void aLongPauseEveryFewSecondsIsNoSlowness() {
    start(3).runs = () -> millis % 3000 > 500;
    run(60);
    assertThat(moves).isEmpty();
  }

  @Test
  void norIsATroubleOfASecond() {
    Machine slow = start(3);
    Cause.CPU.inflict.accept(slow);
    run(1);
    slow.heal();
    run(20);
    assertThat(moves).isEmpty();
  }

  @Test
  void ifWhoeverLeadsIsSlowTheLeadMovesOnlyRarely() {
    start(3);
    machines.forEach(each -> each.runs = () -> each.number != leader || millis % 100 < 10);
    run(60);
    assertThat(moves).hasSize(1);
    assertThat(machines.get(0).delays.sentences().get(0)).contains("while it led");
    run(1140);
    assertThat(moves).hasSize(2);
  }

  @Test
  void aLeaderThatIsFarSlowerThanTheLoadExplainsStillGivesWay() {
    start(3);
    machines.forEach(each -> each.runs = () -> each.number != leader || millis % 100 < 10);
    run(60);

    Cause.VERY_SLOW_LINK.inflict.accept(machines.get(leader));
    run(10);

    assertThat(moves).hasSize(2);
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void aLeaderWhoseDiskTurnsSlowSoonAfterItsPredecessorsLinkHasMended() {
    Machine first = start(3);
    Cause.LINK.inflict.accept(first);
    run(8);
    first.heal();
    run(30);
    assertThat(moves).hasSize(1);

    Cause.DISK.inflict.accept(machines.get(leader));
    run(600);

    assertThat(moves).as("This now holds: it gives way to a sound peer").hasSize(1);
    run(480);
    assertThat(moves).hasSize(2);
  }

  private final class Machine implements Env, Clock {
    final int number;
    final Address address;
    final DelayWatch watch;
    final PriorityQueue<Packet> inbox =
        new PriorityQueue<>(Comparator.comparingLong(Packet::dueMillis));
    Delays delays = Delays.NONE;
    BooleanSupplier runs = () -> true;
    long linkMillis;
    long syncMillis;

    Machine(int number) {
      this.number = number;
      address = new Address("host" + number, 1);
      watch =
          new DelayWatch(
              this,
              () -> machines.stream().filter(m -> m.number != number).map(m -> m.address).toList(),
              () -> leader == number,
              () -> OptionalLong.of(syncMillis * Timing.MILLISECOND_NANOS),
              judged -> delays = judged);
    }

    void heal() {
      runs = () -> true;
      linkMillis = 0;
      syncMillis = 0;
    }

    void turn() {
      if (!runs.getAsBoolean()) {
        return;
      }
      while (!inbox.isEmpty() && inbox.element().dueMillis <= millis) {
        Packet packet = inbox.remove();
        if (packet.message instanceof DelayMessages.Ping ping) {
          watch.pinged(packet.from, ping);
        } else {
          watch.echoed(packet.from, (DelayMessages.Echo) packet.message);
        }
      }
      watch.endTurn();
    }

    @Override
    public void send(Address to, Message message) {
      machines.stream()
          .filter(each -> each.address.equals(Peers.replicaAt(to)))
          .forEach(each -> each.inbox.add(new Packet(millis + linkMillis, address, message)));
    }

    @Override
    public Address self() {
      return address;
    }

    @Override
    public Clock clock() {
      return this;
    }

    @Override
    public RandomGenerator random() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long nanos() {
      return millis * Timing.MILLISECOND_NANOS;
    }

    @Override
    public long wallMillis() {
      return millis;
    }
  }
}
