package dev.leasehold.sim.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.History;
import dev.leasehold.History.Kind;
import dev.leasehold.internal.history.ChangeBody.Change;
import dev.leasehold.internal.history.KeyPast;
import dev.leasehold.internal.value.Value;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.Key;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandledTest {
  private static final Key KEY = new Key("t", "k");
  private static final Value LASTING = Value.of("1".getBytes(StandardCharsets.US_ASCII));

  /** The history has one write. The feed has that one, and then a removal of that kind. */
  private static void check(Value written, Kind removal) {
    Handled handled = new Handled(new World(1, null));
    History.Id first = new History.Id(1, 0);
    handled.add(KEY, new Change(first, 5, Kind.PUT, null, "", List.of(), Value.ABSENT, written));
    handled.add(
        KEY,
        new Change(new History.Id(2, 0), 9, removal, null, "", List.of(), written, Value.ABSENT));
    HistoryRecord record =
        new HistoryRecord(
            first,
            5,
            Kind.PUT,
            null,
            "",
            0,
            History.ArgumentStatus.KEPT,
            null,
            List.of(),
            new byte[0]);
    handled.requireChanges(KEY, List.of(new KeyPast.Write(record, Value.ABSENT, written)));
  }

  @Test
  void aValueMayExpireAfterItsHistoryWasRead() {
    assertThatCode(() -> check(LASTING.expiringAt(8), Kind.EXPIRE)).doesNotThrowAnyException();
  }

  @Test
  void noOtherChangeMayFollowTheHistory() {
    assertThatThrownBy(() -> check(LASTING.expiringAt(8), Kind.DELETE))
        .hasMessageContaining("has had");
    assertThatThrownBy(() -> check(LASTING, Kind.EXPIRE)).hasMessageContaining("has had");
  }
}
