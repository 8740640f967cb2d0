package dev.leasehold.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With whom a coordinator starts an added partition, after one of the three has been replaced. */
class RolesTest {
  private static final int ADDED = 1;
  private static final List<Address> NOT_CAUGHT_UP = List.of();

  private final Address founder = new Address("a", 7400);
  private final Address replaced = new Address("c", 7400);
  private final Address successor = new Address("d", 7400);
  private final ClusterFile old =
      ClusterFile.create(List.of(founder, new Address("b", 7400), replaced), 1, List.of());
  private final ClusterFile present = old.replacing(replaced, successor);

  private static List<Address> listedIn(ClusterFile file) {
    return file.layout().listedPartition(ADDED);
  }

  @Test
  void untilItHasCaughtUpTheLoggedListCountsAndNotItsOwnFile() {
    assertThat(Roles.peers(old, ADDED, listedIn(present), founder, NOT_CAUGHT_UP))
        .isEqualTo(listedIn(present))
        .isNotEqualTo(listedIn(old));
  }

  @Test
  void oneThatCameAfterTheLoggedListGoesByItsOwnFile() {
    assertThat(Roles.peers(present, ADDED, listedIn(old), successor, NOT_CAUGHT_UP))
        .isEqualTo(listedIn(present));
  }

  @Test
  void onceItHasCaughtUpTheLeaseGroupsServersCountAgainstBoth() {
    assertThat(Roles.peers(old, ADDED, listedIn(old), founder, present.coordinators()))
        .containsExactlyInAnyOrderElementsOf(listedIn(present));
  }
}
