package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.HistoryPermitMessages.EventsInUse;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.server.fence.Generation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventsPermitTest {
  private final Script script = newScript();

  private static Script newScript() {
    return new Script(s -> new LeaseRole(s, s, Script.LAYOUT, Generation.FIRST, event -> {}));
  }

  @Test
  void itIsKeptThroughASnapshot(@TempDir Path first, @TempDir Path second) throws IOException {
    script.role.receive(Script.CLIENT, new EventsInUse());
    script.quorum();
    script.role.snapshot().writeTo(first);
    Script next = newScript();
    next.role.stoppedLeading();
    next.role.restore(first);
    next.role.snapshot().writeTo(second);
    assertThat(second.resolve("events-in-use")).exists();
  }

  @Test
  void itIsNotLoggedWhileAReplicaCouldNotReadIt(@TempDir Path folder) throws IOException {
    script.groupLevel = Level.V0_10;
    script.role.receive(Script.CLIENT, new EventsInUse());
    script.quorum();
    script.role.snapshot().writeTo(folder);
    assertThat(folder.resolve("events-in-use")).doesNotExist();
  }
}
