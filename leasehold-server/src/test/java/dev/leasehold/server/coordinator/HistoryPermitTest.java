package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.HistoryPermitMessages.TooOldForHistory;
import dev.leasehold.internal.lease.HistoryPermitMessages.UseHistory;
import dev.leasehold.internal.lease.LeaseMessages.Identity;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.Generation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryPermitTest {
  private static final Message GIVEN = new TooOldForHistory(List.of());
  private static final Message REFUSED = new TooOldForHistory(List.of(Script.CLIENT));

  private Script script = newScript();

  private static Script newScript() {
    return new Script(s -> new LeaseRole(s, s, Script.LAYOUT, Generation.FIRST, event -> {}));
  }

  private Message call(Level level, Message request) {
    script.clientLevel = level;
    List<Message> answers = script.call(request);
    script.quorum();
    return answers.get(0);
  }

  private Message join(Level level, long nonce) {
    return call(level, new Join("", nonce, Script.CLIENT));
  }

  @Test
  void itIsRefusedWhileAnOldMemberHasALeaseAndShutsNobodyOut() {
    join(Level.V0_8, 1);
    assertThat(call(Level.CURRENT, new UseHistory())).isEqualTo(REFUSED);
    assertThat(join(Level.V0_8, 2)).isInstanceOf(Joined.class);
  }

  @Test
  void aNewLeaderFirstHearsFromEveryMember() {
    Joined joined = (Joined) join(Level.V0_7_1, 1);
    script.role.stoppedLeading();
    script.role.startedLeading();
    assertThat(call(Level.CURRENT, new UseHistory())).isInstanceOf(Busy.class);
    call(Level.V0_7_1, new Renew(new Identity("one", joined.member(), 1)));
    assertThat(call(Level.CURRENT, new UseHistory())).isEqualTo(REFUSED);
  }

  @Test
  void anOldMemberThatIsAdmittedJustAheadOfItIsNamed() {
    script.clientLevel = Level.V0_8;
    script.call(new Join("", 1, Script.CLIENT));
    assertThat(call(Level.CURRENT, new UseHistory())).isEqualTo(REFUSED);
  }

  @Test
  void afterItNoOldMemberIsAdmittedEvenFromASnapshot(@TempDir Path folder) throws IOException {
    join(Level.CURRENT, 1);
    assertThat(call(Level.CURRENT, new UseHistory())).isEqualTo(GIVEN);
    script.role.snapshot().writeTo(folder);
    script = newScript();
    script.role.stoppedLeading();
    script.role.restore(folder);
    script.role.startedLeading();
    script.quorum();
    assertThat(join(Level.V0_8, 2)).isInstanceOf(Busy.class);
    assertThat(join(Level.CURRENT, 3)).isInstanceOf(Joined.class);
  }
}
