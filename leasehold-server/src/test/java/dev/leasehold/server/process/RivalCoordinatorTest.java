package dev.leasehold.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.replication.GroupMemory.Past;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An empty coordinator trades lines with the only shard. */
class RivalCoordinatorTest {
  private static final Address SHARD = at(9);
  private static final ClusterFile FIRST =
      ClusterFile.create(List.of(at(1), at(2), at(3)), 1, List.of(List.of(SHARD)));
  private static final ClusterFile ONE_NEW = FIRST.replacing(at(1), at(4));
  private static final ClusterFile TWO_NEW = ONE_NEW.replacing(at(2), at(5));

  @Test
  void itDoesNotBeginIfThePresentCoordinatorsHaveAMajorityWithoutThoseOfItsFile() {
    RivalCoordinator empty = afterTrades(FIRST, TWO_NEW);
    assertThat(empty.past()).isEqualTo(Past.STARTED);
    assertThat(empty.isVouchedFor()).isFalse();
  }

  @Test
  void itBeginsOnMostOfTheirAddresses() {
    assertBegins(afterTrades(ONE_NEW, FIRST));
  }

  @Test
  void itBeginsOnMostlyNewAddressesAfterARebuild() {
    assertBegins(afterTrades(TWO_NEW.nextGeneration(), FIRST));
  }

  @Test
  void anOlderShardThatHasTakenUpTheNewGenerationDoesNotStopARebuild() {
    RivalCoordinator empty = server(TWO_NEW.nextGeneration(), at(3));
    answer(server(FIRST.nextGeneration(), SHARD), Level.V0_7, empty);
    assertBegins(empty);
  }

  @Test
  void aShardDoesNotRepeatTheGenerationThatAnOlderShardHasTakenUp() {
    RivalCoordinator shard = server(FIRST, SHARD);
    List<String> older = List.of(server(FIRST.nextGeneration(), at(8)).line());
    shard.takeFrom(older);
    shard.answered(at(8), Level.V0_7, older);

    RivalCoordinator empty = server(TWO_NEW.nextGeneration(), at(3));
    answer(shard, Level.CURRENT, empty);
    assertBegins(empty);
  }

  @Test
  void aShardWithAnOldFileVouchesForTheGenerationThatItsCoordinatorsHaveTold() {
    RivalCoordinator shard = server(FIRST, SHARD);
    answer(at(3), server(FIRST.nextGeneration(), at(3)), Level.CURRENT, shard);

    RivalCoordinator empty = server(TWO_NEW.nextGeneration(), at(3));
    answer(shard, Level.CURRENT, empty);
    assertThat(empty.past()).isEqualTo(Past.STARTED);
  }

  private static RivalCoordinator afterTrades(ClusterFile own, ClusterFile shards) {
    RivalCoordinator empty = server(own, at(3));
    RivalCoordinator shard = server(shards, SHARD);
    answer(at(3), empty, Level.CURRENT, shard);
    answer(shard, Level.CURRENT, empty);
    return empty;
  }

  private static void answer(RivalCoordinator shard, Level level, RivalCoordinator asker) {
    answer(SHARD, shard, level, asker);
  }

  private static void answer(
      Address from, RivalCoordinator server, Level level, RivalCoordinator asker) {
    List<String> lines = List.of(server.line());
    asker.takeFrom(lines);
    asker.answered(from, level, lines);
    asker.tried(from);
  }

  private static void assertBegins(RivalCoordinator empty) {
    assertThat(empty.past()).isEqualTo(Past.NEW);
    assertThat(empty.isVouchedFor()).isTrue();
  }

  private static RivalCoordinator server(ClusterFile file, Address self) {
    return new RivalCoordinator(file, self, new AddressBook(file.coordinators()));
  }

  private static Address at(int number) {
    return new Address("127.0.0.1", 7400 + 10 * number);
  }
}
