package dev.leasehold.lab.peers;

import static com.hazelcast.spi.properties.ClusterProperty.PHONE_HOME_ENABLED;
import static com.hazelcast.spi.properties.ClusterProperty.SOCKET_BIND_ANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.Change;
import dev.leasehold.lab.load.Moved;
import dev.leasehold.lab.load.Value;
import dev.leasehold.lab.load.Workload;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.process.Processes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each peer, with its real servers, does what the lab expects of a backend. */
class PeersTest {
  private static final int KEYS = 12;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "postgres-standby", "valkey", "valkey-replicas", "hazelcast"})
  void writesApplyOnceAndRefusalsStick(String name) throws Exception {
    assumeTrue(
        !name.startsWith("valkey") || ValkeyProvider.program().isPresent(),
        "Valkey is not installed");
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    Backend.Provider provider = Peers.provider(name);
    try (var processes = new Processes(folder, List.of());
        Backend backend =
            provider.connect(
                provider.startServers(processes, 1), 0, new World(Workload.TRADES, 1, KEYS, 1))) {
      assertThat(backend.read(0).join()).isNull();
      IntStream.range(0, KEYS)
          .forEach(key -> backend.load(key, new Value(State.initial(key), "pad")).join());
      provider.settle(1000);

      State payer = State.initial(0);
      for (int key = 1; key < KEYS; key++) {
        RequestId id = RequestId.of(key, Instant.now());
        payer = payer.after(key, -10);
        var moved = new Moved(payer, State.initial(key).after(key, 10));
        assertThat(backend.transfer(0, key, new Change(key, 10), id).join()).isEqualTo(moved);
        assertThat(backend.transfer(0, key, new Change(key, 10), id).join()).isEqualTo(moved);
      }

      RequestId tooDear = RequestId.of(100, Instant.now());
      assertRefused(backend.command(0, new Change(100, -1000), tooDear), payer);
      assertRefused(backend.transfer(0, 1, new Change(101, 1000), null), payer);
      State richer = payer.after(102, 500);
      assertThat(backend.lambda(0, new Change(102, 500), null).join()).isEqualTo(richer);
      assertRefused(backend.command(0, new Change(100, -1000), tooDear), payer);
      assertThat(backend.read(0).join()).isEqualTo(new Value(richer, "pad"));
    }
  }

  @Test
  void hazelcastTalksToLoopbackAlone() {
    var config = HazelcastProvider.onLoopback(List.of("15001", "15002"), 1);
    var join = config.getNetworkConfig().getJoin();
    assertThat(join.getMulticastConfig().isEnabled()).isFalse();
    assertThat(join.getAutoDetectionConfig().isEnabled()).isFalse();
    assertThat(join.getTcpIpConfig().getMembers())
        .containsExactly("127.0.0.1:15001", "127.0.0.1:15002");
    assertThat(config.getProperty(PHONE_HOME_ENABLED.getName())).isEqualTo("false");
    assertThat(config.getProperty(SOCKET_BIND_ANY.getName())).isEqualTo("false");
  }

  private static void assertRefused(CompletableFuture<?> answer, State seen) {
    assertThatThrownBy(answer::join)
        .cause()
        .isInstanceOf(RefusedException.class)
        .hasMessage(seen.toString());
  }
}
