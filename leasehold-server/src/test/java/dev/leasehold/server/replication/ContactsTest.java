package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.FakeEnv;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ContactsTest {
  private static final List<Address> SIX = Address.parseList("a:1,b:1,c:1,d:1,e:1,f:1");

  private final Map<Address, Long> progress = new HashMap<>();
  private final FakeEnv env =
      new FakeEnv(SIX.get(0)) {
        @Override
        public long progressNanos(Address peer) {
          return progress.getOrDefault(peer, Long.MIN_VALUE);
        }
      };
  private final Contacts contacts = new Contacts(env, SIX.get(0));

  @Test
  void answersAndProgressMakeAMajorityUntilTheyStop() {
    contacts.accepted(Peers.raftAddress(SIX.get(1)));
    contacts.accepted(Peers.raftAddress(SIX.get(2)));
    assertThat(contacts.hasMajorityOf(SIX)).isFalse();

    progress.put(Peers.raftAddress(SIX.get(3)), env.nanos());
    env.stall(RaftSetup.LEADER_SILENCE_MILLIS - 1);
    assertThat(contacts.hasMajorityOf(SIX)).isTrue();

    contacts.accepted(Peers.raftAddress(SIX.get(1)));
    contacts.accepted(Peers.raftAddress(SIX.get(2)));
    env.stall(1);
    assertThat(contacts.isTransferringWith(SIX.get(3))).as("frozen in mid-entry").isFalse();
    assertThat(contacts.hasMajorityOf(SIX)).isFalse();
  }
}
