package dev.leasehold.sim.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.lease.DirectoryMessages.CountKeys;
import dev.leasehold.internal.lease.DirectoryMessages.KeyCounts;
import dev.leasehold.sim.coordinator.Service.Reply;
import dev.leasehold.store.Key;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A directory whose heap holds about {@link #ROOM} keys, and members that want more. */
class FullDirectoryTest {
  private static final int ROOM = 1000;
  private static final String PADDING = "x".repeat(960);

  private Fleet fleet;
  private Service greedy;
  private Service modest;
  private int keys;

  @BeforeEach
  void start(@TempDir Path folder) {
    fleet = new Fleet(folder, 2 * ROOM * 1000L);
    greedy = fleet.join();
    modest = fleet.join();
  }

  @Test
  void ownersGiveUpIdleKeysAndNoneInUseIsRecalled() {
    greedy.take("hot", 50);
    for (int round = 0; round < 100; round++) {
      for (int i = 0; i < 30; i++) {
        Key key = nextKey();
        greedy.idle.add(Map.entry(key, greedy.acquire(key).epoch()));
      }
      fleet.run(250);
    }
    assertThat(owned()).isBetween(ROOM / 2L, (long) ROOM);
    assertThat(greedy.recalled).isEmpty();
  }

  @Test
  void aMemberThatOffersNothingHasKeysRecalledAndIsStillGrantedNewOnes() {
    modest.take("hot", 50);
    List<Reply> replies = flood(4 * ROOM);
    for (int i = 0; i < 30; i++) {
      fleet.run(100);
      assertThat(owned()).isLessThan((long) (ROOM * 1.2));
    }
    fleet.within(60_000, Service.allGranted(replies));

    assertThat(owned()).isLessThan((long) (ROOM * 1.2));
    assertThat(modest.recalled).isEmpty();
    assertThat(fleet.expiredNanos).isEmpty();
  }

  @Test
  void aMemberThatReleasesNothingDelaysNobodyElseAndLosesItsLease() {
    greedy.obeysRecalls = false;
    long id = greedy.id();
    modest.take("hot", 1);
    for (int i = 0; i < 2 * ROOM; i += 20) {
      flood(20);
      fleet.run(20);
    }
    assertThat(owned()).isBetween((long) (ROOM * 0.9), (long) (ROOM * 1.1));

    Reply other = modest.ask(nextKey(), Terms.PLAIN);
    fleet.within(100, other::granted);
    fleet.within(15_000, () -> fleet.expired(id));
    fleet.run(500);
    assertThat(owned()).isEqualTo(2);
  }

  @Test
  void anyReplicaGuessesTheOwner() {
    Key key = greedy.take("hot", 1).get(0);
    fleet.run(500);
    fleet.directory.leader().crash();

    Reply guess = modest.guess(key);
    fleet.within(1500, () -> guess.came);
    assertThat(guess.placement.owner().id()).isEqualTo(greedy.id());
  }

  private List<Reply> flood(int count) {
    return Stream.generate(() -> greedy.ask(nextKey(), Terms.PLAIN)).limit(count).toList();
  }

  private Key nextKey() {
    return new Key("session", PADDING + keys++);
  }

  private long owned() {
    return modest.query(fleet.layout.directories().get(0), new CountKeys(), KeyCounts.class).keys();
  }
}
