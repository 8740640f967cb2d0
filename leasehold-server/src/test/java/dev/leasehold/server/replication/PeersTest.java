package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeersTest {
  @ParameterizedTest
  @ValueSource(strings = {"c1:7400", "10.0.0.1:7400", "[::1]:7400", "[fd00::a:1]:7400"})
  void jraftReadsBackEveryReplicasName(String listed) {
    Address server = Address.parse(listed);
    for (Address replica : List.of(server, server.named("directory-5"))) {
      assertThat(Peers.addresses(List.of(Peers.id(replica).toString()))).containsExactly(replica);
    }
  }

  @Test
  void namesThatLogsHoldAreUnchanged() {
    assertThat(Peers.id(Address.parse("[::1]:7400"))).hasToString("[::1]:7400");
    assertThat(Peers.id(Address.parse("c1:7400").named("directory-5")))
        .hasToString("directory-5@c1:7400");
  }
}
