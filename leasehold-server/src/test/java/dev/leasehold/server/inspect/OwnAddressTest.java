package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OwnAddressTest {
  private static InetAddress choose(String coordinators, String members) throws IOException {
    Map<String, InetAddress> routes =
        Map.of(
            "here", InetAddress.getLoopbackAddress(),
            "there", InetAddress.getByAddress(new byte[] {10, 0, 0, 1}));
    return OwnAddress.choose(
        Address.parseList(coordinators),
        () -> Address.parseList(members),
        other -> Optional.ofNullable(routes.get(other.host())));
  }

  @Test
  void loopbackServesOnlyIfEverybodyIsOnThisHost() throws IOException {
    assertThat(choose("here:1,there:1", "here:2").isLoopbackAddress()).isFalse();
    assertThat(choose("here:1", "here:2,there:2").isLoopbackAddress()).isFalse();
    assertThat(choose("here:1", "here:2").isLoopbackAddress()).isTrue();
  }

  @Test
  void oneCoordinatorWithARouteIsEnough() throws IOException {
    assertThat(choose("lost:1,there:1", "here:2").getHostAddress()).isEqualTo("10.0.0.1");
    assertThatThrownBy(() -> choose("lost:1", "lost:2")).hasMessageContaining("lost:1");
  }
}
