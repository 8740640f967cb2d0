package dev.leasehold.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.TestEnv;
import dev.leasehold.internal.protocol.Timing;
import org.junit.jupiter.api.Test;

class PeersTest {
  private static final Address OWNER = new Address("owner", 1);

  private final TestEnv env = new TestEnv();
  private final Peers peers = new Peers(env.newContext(), peer -> {});
  private final Peer peer = peers.heard(OWNER, env.nanos);

  @Test
  void aPeerThatRefusesConnectionsIsDialledOnceASecond() {
    peers.disconnected(OWNER);
    assertThat(pingsWithin(2900, () -> peers.disconnected(OWNER))).isEqualTo(3);
  }

  @Test
  void oneLostConnectionDelaysNoPing() {
    peers.disconnected(OWNER);
    assertThat(pingsWithin(100, () -> {})).isEqualTo(2);
  }

  private long pingsWithin(int millis, Runnable afterEach) {
    for (int i = 0; i < millis; i++) {
      env.nanos += Timing.MILLISECOND_NANOS;
      long before = env.messagesSent;
      var unused = peers.probe(peer, 0, env.nanos);
      if (env.messagesSent > before) {
        afterEach.run();
      }
    }
    return env.messagesSent;
  }
}
